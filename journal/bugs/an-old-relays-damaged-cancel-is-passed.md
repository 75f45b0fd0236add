# An export passes a damaged cancel that a relay's older program loaded

- Kind: wrong answer
- State: open
- Test: `api.TestAnExportWaitsForAnUncountedCancelInTheLastReleasesDamagedFile`

## How it showed

It is what remains of [a bug that a developer found](a-damaged-cancel-that-no-statement-counts-is-passed.md). The cancel must be newer than every statement of its source on the drive.

## What caused it

Older releases do not name a file for its records, so only a statement says what it may have held.

## What was tried

Holding exports behind such a file [stopped a ferry for good](one-bad-bit-stopped-a-ferrys-exports.md). Removing them with it [caused three bugs](../cancels-first.md#why-d-replaced-c).

## Known issue

The payment may be made despite the cancel. The payer is told so, and no money is lost or doubled. Upgrade every harbour office.
