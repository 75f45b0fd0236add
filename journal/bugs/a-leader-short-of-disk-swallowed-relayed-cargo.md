# A relay's leader that was short of disk swallowed all cargo

- Kind: crash or hang
- State: fixed
- Test: `courier.TestALeaderThatIsShortOfDiskStillRelaysWhatItsSiblingsHold`

## How it showed

A tester of boats and relays found it on real processes. Only the relay's leader was short of disk. Twelve unloads said that the cargo would be passed on, and none of it arrived.

## What caused it

The other nodes handed their parcels to the leader, and deleted them without reading its receipt. It kept nothing, and only a leader can pass cargo on.

## How it was fixed

A node keeps what the leader has no room for, and offers it again. A leader that is short of disk takes an eighth of the quota from its siblings.

## What it cost

Such a leader may use 8 MiB more of its disk for each source, and may drop what it held beyond that. A refused parcel is offered every second. No format changed.
