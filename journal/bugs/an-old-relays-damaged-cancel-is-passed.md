# An export passed a damaged cancel that a relay's older program had loaded

- Kind: wrong answer
- State: fixed
- Test: `api.TestAnExportWaitsForAnUncountedCancelInTheLastReleasesDamagedFile`, `api.TestExportsBehindAnOlderRelaysDamagedControlGoOnOnceARelayLoadsThemAgain`

## How it showed

It is what remained of [a bug that a developer found](a-damaged-cancel-that-no-statement-counts-is-passed.md). The cancel had to be newer than every statement of its source on the drive.

## What caused it

Releases before 0.3 do not name a file for its records, so only a statement said what it may have held.
Holding exports behind such a file had [stopped a ferry for good](one-bad-bit-stopped-a-ferrys-exports.md), and removing them with it had [caused three bugs](../cancels-first.md#why-d-replaced-c).

## How it was fixed

A relay now names its files of exports for their records too. Behind such damage, an unload takes exports only from those. A relay's next load writes them again, with all the control that it holds,
and the source's next load clears the damage away. So no ferry stops for good. [The choice](../stale-cargo.md) has the other design.

## What it cost

That pair's exports wait for one more load, by the source or by an office that has been upgraded.
