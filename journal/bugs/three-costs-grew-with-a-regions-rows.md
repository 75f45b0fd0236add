# Three costs grew with a region's rows

- Kind: load
- State: fixed
- Test: `store.TestTheStateIsHashedOnlyWhileTheNextVolumeLeavesTimeForThat`, `store.TestAPressedNodeRestsLongerAndStillSeals`, `backup.TestBasesCopyAboutAsMuchAsTheLogHoweverLargeTheState`

## How it showed

A model profiled [a flood after 70 million payments](../age-on-machines.md) beside a new region's. The old nodes spent a quarter of a core more on compacting and hashing, and sent two bases of 1.5 GB. Ninety days took 4.96 times as long as 21.

## What caused it

Each did work in proportion to all the rows, at intervals that took no account of them: Pebble's first level was rewritten at every eighth flush, the state hashed at every volume, and a base sent for every 256 MiB of log.

## How it was fixed

That level is kept to 4 MiB, which `store.BenchmarkFloodAmongSales` measures. The hashing goes on only while it has time to finish, and slowly while members wait. A base waits until the log is as long as the state.

## What it cost

An old store reshapes its levels once. An old region's restore may replay more log, up to the size of its state, or a day's.
