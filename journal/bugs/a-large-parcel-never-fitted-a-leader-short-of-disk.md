# A large parcel never fitted a relay's leader that was short of disk

- Kind: crash or hang
- State: fixed
- Test: `courier.TestALeaderThatIsShortOfDiskTakesAParcelLargerThanItsShare`

## How it showed

A tester of boats and relays found it on real processes. With `relay_quota_mib` at 1, a parcel of 4,096 cancels and the exports behind it stayed on the followers for three voyages. The default quota delivered them.

## What caused it

[Such a leader takes an eighth of the quota](a-leader-short-of-disk-swallowed-relayed-cargo.md), which was less than that one parcel.

## How it was fixed

Its share is stretched to twice the size of the parcel that it is handed, within the whole quota.

## What it cost

With a small quota, such a leader may use about a megabyte for each source. No format changed.
