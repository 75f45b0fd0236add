# An emptied node never healed on a slow link

- Kind: crash or hang
- State: fixed
- Test: `repair.TestAPartMayTakeLongerThanASnapshotsLife`, `consensus.TestAFetchLastsUntilItsReplyFallsSilent`, `transport.TestASlowLinkShowsProgressAndOnlyAStalledOneBreaks`, `store.TestASnapshotLastsWhileItsPeerIsStillCopying`

## How it showed

A model acting as a tester found it. At 6 Mbit/s between the nodes, payments went through, but an emptied node was still at entry 0 after 100 seconds.

## What caused it

Each part of 4 MiB had five seconds, and a late one was thrown away.
Three other limits also ignored progress: one second for an inventory, three for all the messages queued for a peer, and thirty for a snapshot between two requests.

## How it was fixed

A part, an inventory and a write now fail only when no byte has moved for their time. While a reply is on its way, the asker reminds the donor to keep its snapshot. The last release understands that request.
Smaller parts or a longer limit would only have lowered the rate at which healing stops.

## What it cost

A donor that trickles is no longer dropped for a faster one. A peer that stops reading may be noticed after six seconds, and not three.
