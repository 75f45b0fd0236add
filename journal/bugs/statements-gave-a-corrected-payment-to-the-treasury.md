# Statements gave a corrected payment to the treasury

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts`, `camt.TestNoTwoEntriesShareAnEndToEndID`

## How it showed

A model acting as a tester found a corrected payment's payer nowhere in `history` or `statement`, and the trustees' order as its `EndToEndId`.

## What caused it

Both read fields that a corrected line has only under `corrects`.

## How it was fixed

Both read `corrects`.

## What it cost

Such a line has another party and `EndToEndId` than in a statement of the last release.
