# Unsettled exports in a lost volume never settle, and those under a cap hold up others

- Kind: crash or hang
- State: open
- Test: `node.TestImportsThatWaitInALostVolumeHoldUpNoOthers`

## How it showed

It is what is left of [a lost volume that stopped all trade](a-lost-volume-stopped-all-trade-with-a-neighbour.md). A region has lost a closed volume on every disk and backup. An export in it was stranded, or waited under a cap. That export stays pending at its source for good, even if its payee was credited.
A developer then raised the cap. A later import that waited in a sound volume was never let in.

## What caused it

Only the archived slice says what the export was, and that it is the one that its source asks about. To answer without it could both credit and refund it.
`Release` takes the oldest waiting run first, and an entry that lacks an exhibit changes nothing, not even whose turn is next. So all its other work stops too.
A volume that has rotted in the same place on all five nodes, and is still there, does not count as lost.

## What was tried

Requests that cannot be answered are now cut out of their slices. That lets trade go on, but settles none of them, and does nothing for `Release`, whose entry names no records.
Two cures remain, and neither was built, since each changes a format. The source could send the records again, to be checked against the roots that were kept. And an entry could tell `Release` which runs to pass over.

## Known issue

If a closed volume is lost on every disk and backup, a payment from another region that lies unsettled in it stays pending for good, and `audit` may be unable to tell. Other payments cross, unless the volume is still there and has rotted alike on all five nodes.
If the payment waited under a cap that now has room for it, no other waiting import is let in, and no later restart of streams is finished. `status` raises `history_needed`.
