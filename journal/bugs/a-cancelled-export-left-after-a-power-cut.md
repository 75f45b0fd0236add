# A cancelled export left after a power cut

- Kind: wrong answer
- State: fixed
- Test: `courier.TestALinkSendsNoExportWhoseCancelItsNodeHasYetToApply`, `courier.TestALoadWritesNoExportWhoseCancelItsNodeHasYetToApply`, `consensus.TestALeaderSaysThatItIsReplayingUntilItHasAppliedWhatWasCommitted`

## How it showed

A model acting as a tester paid a region that was out of reach, made 90,000 local payments, and cancelled the first. All five nodes were then killed. When they started, the other region was in reach, and the export was paid.

## What caused it

The new leader opened its links while it was still replaying its log. Its ledger had the export, and not yet the cancel. Nodes sign any prefix of a stream, so nothing stopped it.
It would as well have ignored an operator's pause, sealed cargo to retired keys, or let held exports in.

## How it was fixed

A node names itself as the leader only once it has applied an entry of its own term. Links and the leader's tasks all ask that.
And before each parcel of exports leaves, by link or by drive, a quorum confirms that the node is up to date. [The choice](../stale-cargo.md) says why it takes both.

## What it cost

One read barrier for each parcel of exports. A node that has lost its quorum no longer sends exports that it had signed.
