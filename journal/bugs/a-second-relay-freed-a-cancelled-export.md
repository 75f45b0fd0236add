# A second relay's load freed an export from its damaged cancel

- Kind: wrong answer
- State: fixed
- Test: `api.TestARelayThatHoldsOnlyTheExportDoesNotFreeItFromADamagedCancel`

## How it showed

A model acting as a tester showed it on real nodes. One relay put an export and its cancel on a ferry, and a bit of the cancel flipped. Another, which had only the export, loaded the ferry. The payment was made.

## What caused it

[An earlier fix](a-damaged-cancel-that-no-statement-counts-is-passed.md) had any relay remove the damaged file with the pair's exports. Nothing then held back its own copy.

## How it was fixed

A relay's load removes nothing. The file's name says which records it held, and exports wait until those are sound on the drive, or acknowledged.

## What it cost

[Longer names, and a longer wait if no relay has the cancel](../cancels-first.md#why-d-replaced-c).
