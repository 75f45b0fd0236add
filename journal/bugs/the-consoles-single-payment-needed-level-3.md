# The console's single payment needed level 3

- Kind: wrong answer
- State: fixed
- Test: `cli.TestDataOfLevel2ComesOverTheFloor`

## How it showed

A model found that it was refused between the install and the activation, though it worked at 5bbbacc2.

## What caused it

It had become a run of one row.

## How it was fixed

Below level 3 a node plans a plain payment, under the first undecided id that follows from its row. A fresh id would let an order in doubt be paid beside its replacement.

## What it cost

Nothing.

Since [the floor](../floor.md), such a region serves the pages of the bundled 0.3, which has this fix and its test.
