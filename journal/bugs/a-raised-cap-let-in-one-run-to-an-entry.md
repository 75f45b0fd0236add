# A raised cap let in one run to an entry

- Kind: load
- State: fixed
- Test: `ledger.TestARaisedCapLetsInManyRunsOfASliceAtOnce`

## How it showed

A tester, which was a model, raised a cap that held 90,000 exports, between which 10,000 had been cancelled. About 1,000 were credited a second, and each node wrote 1.4 GiB.

## What caused it

Each cancelled export ends a waiting run. A step of the release stopped once it had opened a full slice, though the next runs lay in the same one.

## How it was fixed

From level 5, a step goes on through the slice that it has open, for up to 256 runs. [Opening a slice once](../opening-a-slice-once.md) has the figures.

## What it cost

Nothing that was measured.
