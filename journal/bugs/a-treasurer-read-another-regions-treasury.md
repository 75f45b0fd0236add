# A treasurer could read another region's treasury

- Kind: security
- State: fixed
- Test: `ledger.TestATreasuryTellsItsBalanceToNoRegionThatItsTreasurerHasNotChosen`

## How it showed

Skerry's treasurer gave Holm's treasury an allowance with both marks at 200. Holm asked for 77, so it held 123. Nobody on Holm had agreed to anything.

## What caused it

The payer chooses the marks, and the holder asks for the high one less its balance. A purse is its payer's own, but a treasury is not.

## How it was fixed

A treasury asks only of a region to which it has given an allowance too, however small. To round the request would not do, since whether one is made at all tells which side of the low mark the balance is.

## What it cost

An allowance between treasuries needs an order from each treasurer, and the command says so. Each can then learn the other's balance.
