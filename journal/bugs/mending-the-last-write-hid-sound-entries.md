# Mending a log's last write hid the sound entries before a gap

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestFiveLogsThatRotInDifferentEntriesMendEachOtherThoughTheirLastWritesRotToo`

## How it showed

Five logs had rot in different entries, and four in their last write too. Every entry had a sound copy, but the region stayed stopped.

## What caused it

[Mending from the mark](rot-in-three-newest-records-stops-the-region.md) writes to the log as the node starts. Any such write made the log forget the committed entries that
opening had found before a gap, by which the nodes help each other across.

## How it was fixed

Only a write of entries, or a reset, forgets them.

## What it cost

Nothing.
