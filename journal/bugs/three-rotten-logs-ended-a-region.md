# One bad bit in each of three logs ended a region

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestOneSoundLogMendsAllTheOthers`, `consensus.TestANodeThatRestartsHalfMendedStillElectsNobodyWhoLacksItsEntries`

## How it showed

Three nodes started as lost, and the other two could elect nobody, though every entry had four sound copies.

## What caused it

A log that lacked an entry which its store needed was voided, and its node counted for nothing. Yet its newest record still gave its term, its vote and its last entry.

## How it was fixed

The node keeps that last entry as its *floor*. Until it holds as much again it does not stand for election, and its vote counts only for a log that reaches the floor. Its entries stay on the disk until a leader sends others.

## What it cost

The log's format has the floor in each record, and messages have one more flag.
