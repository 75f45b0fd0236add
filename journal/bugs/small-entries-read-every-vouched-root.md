# A small entry read every root that a statement had vouched for

- Kind: security
- State: fixed
- Test: `ledger.TestASmallEntryReadsLittleOfWhatALongStatementVouchedFor`

## How it showed
In one of some 400 of the adversary's stories, a small statement cost more than an entry may. Each lone certificate under retired keys also read and decoded 96 KiB, on every node.

## What caused it
The [fix for retired keys](retired-keys-forge-what-is-still-at-sea.md) kept all of a stream's roots in one row.

## How it was fixed
They are kept 256 to a row. A statement still reads the one that it replaces, once, to compare the two.

## What it cost
Nothing.
