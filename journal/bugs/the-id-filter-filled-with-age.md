# The filter of ids filled with age, and was rebuilt at every start

- Kind: load
- State: fixed
- Test: `idindex.TestNothingButTheBaseGrowsWithAge`, `idindex.TestPowerCutBeforeAnyWriteLosesNoCommittedKey`

## How it showed

At 130 million payments a start took 56 to 133 s, and after a blackout most payments failed for a minute. With the filter as full as at 500 million, a region took only 3,700 payments a second.

## What caused it

One Bloom filter of 64 MiB stood in front of every id that had ever been used. It could not grow, and it was not saved.

## How it was fixed

The filter is gone. A [packed index](../ids.md) finds any id with one read, and the ids that our own clients make need none. What a start reads of it does not grow with history.

One store was [filled to 700 million](../scale-runs.md#seven-hundred-million-through-one-store), restarted in under 3 s, and took 10 to 17 µs a payment. A whole region has been filled only to 100 million,
so 4,000 a second at 500 million has been measured only [with the index scaled down](../under-load.md). **A cold start still misses its ten seconds,** [for another reason](../scale.md#a-cold-start-waits-for-small-reads): at 18346c3 it took 39 to 45 s on disks of 4,000
operations a second, and 10 to 13 s without that cap.

## What it cost

The store's format changed. In an old region an id that is not dated costs each node a read of its disk.
