# Unsettled exports in a lost volume never settle

- Kind: crash or hang
- State: open
- Test: `node.TestAnExportThatWaitsInALostVolumeIsSettled`

## How it showed

It is what is left of [a lost volume that stopped all trade](a-lost-volume-stopped-all-trade-with-a-neighbour.md). A region has lost a closed volume on every disk and backup. An export in it was stranded, or waited under a cap. That export stays pending at its source for good, even if its payee was credited.

## What caused it

Only the archived slice says what the export was, and that it is the one that its source asks about. To answer without it could both credit and refund it.
A volume that has rotted in the same place on all five nodes, and is still there, does not count as lost.

## What was tried

Requests that cannot be answered are now cut out of their slices. Those that wait under a cap are [passed over](imports-in-a-lost-volume-held-up-others.md). That lets trade go on, but settles none of them.
One cure remains. The source could send the records again, to be checked against the roots that were kept. It was not built, since it would be one more way of repair, and changes what crosses between regions.

The rows keep each archived slice's hash, so a slice that the source cuts again might have stood in for it with no new rule. In a trial it did while the stream had not grown, and no longer after one more export:
the hash covers the checkpoint and its signatures. A cure needs a rule that takes the same records under a later checkpoint, and a way to ask the source for them.

The trustees' corrections and adjustments cannot do it. They move balances, and leave the export pending at its source and undecided at its destination. If the volume ever came back, it would be credited or refunded as well.
Nor could they tell whether a stranded export had been credited, which is why `corrections` [withholds all that a gap could change](a-lost-volume-ended-all-corrections.md).

## Known issue

If a closed volume is lost on every disk and backup, a payment from another region that lies unsettled in it stays pending for good. Other payments cross, unless the volume is still there and has rotted alike on all five nodes.
`status` raises `history_needed`. An operator's `audit` says `HELD UP`, and exits 1 if the node that answers it has that alarm.
