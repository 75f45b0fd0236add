# The scrub read the page cache, and found rot late

- Kind: lost data
- State: fixed
- Test: `store.TestAScrubReadsTheDeviceThoughTheFileIsCached`

## How it showed

By reading. A file that stayed in memory passed every scrub, whatever the device held.

## What caused it

Its reads were ordinary ones.

## How it was fixed

It asks Linux to forget each stretch of a table, an id file or a closed volume just before it reads that. The open volume is still read through the cache, until it closes.

## What it cost

The daily scrub reads from the device what it might have found in memory.
