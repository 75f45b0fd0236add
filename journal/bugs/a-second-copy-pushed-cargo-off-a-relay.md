# A second key's copy pushed cargo that fitted its quota off a relay

- Kind: crash or hang
- State: fixed
- Test: `spool.TestEveryKeysCopyIsHeldBesideAFullQuotaAndDisplacesNothing`, `courier.TestASiblingsCopyTakesThePlaceOfNoExportAtARelay`, `courier.TestCargoForADarkRegionMakesRoomForOneWithinReach`

## How it showed

The last of those tests failed now and then. A model acting as a tester showed the same on real nodes: a relay held 9,000 payments within its quota, and delivered 6,432.
The rest waited for another round of windows. No money was lost.

## What caused it

Overdue cargo is sealed again by a sibling, and all cargo by each new leader. Those copies were charged to the same quota, and the relay made room by dropping its only copy of the newest records.

## How it was fixed

A stream is charged as the most that any one key has sealed of it. [The other options](../relay-rules.md#a-second-keys-copy) let a stolen key keep cargo out.

## What it cost

One source can take a quota of disk for each of its keys. The bound of sixteen quotas in all is unchanged, and counts every copy.
