# A copy kept the volumes of another history

- Kind: wrong answer
- State: fixed
- Test: `store.TestACopyOfAnotherHistoryLeavesNoneOfTheOldVolumes`, `node.TestAKeptLedgerIsNotReplacedByAPoorerOne`

## How it showed

A node whose ledger was too old to compare, and was in fact of another history, took its copy. Its old volumes stayed. It counted them as sound copies of the region's, and read history from them.

## What caused it

A volume's file is named by its number, and a copy took it that the store's volumes were the first of its own. A page's checksum does not say which history it is of.

## How it was fixed

A copy keeps only the volumes whose labels it shares. The others are in the kept ledger, which a second try no longer writes over.

## What it cost

Nothing.
