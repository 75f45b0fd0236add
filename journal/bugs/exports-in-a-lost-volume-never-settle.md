# Unsettled exports in a lost volume never settled

- Kind: crash or hang
- State: fixed
- Test: `node.TestAnExportThatWaitsInALostVolumeIsSettled`, `node.TestACancelOfAnExportThatWaitsInALostVolumeIsAnswered`, `ledger.TestStrandedExportsOfALostSliceSettleAsTheyWereDecided`

## How it showed

It is what was left of [a lost volume that stopped all trade](a-lost-volume-stopped-all-trade-with-a-neighbour.md). A region had lost a closed volume on every disk and backup. An export in it was stranded, or waited under a cap.
It stayed pending at its source for good, even if its payee had been credited. A volume that had rotted alike on all five nodes held up other payments too.

## What caused it

Every answer about such an export opened its archived slice.

## How it was fixed

From level 4 the hot state answers. It says which exports were credited, and keeps the root at the end of each slice. A row of waiting exports now has their tally too.
An export that waits is refused when it is cancelled, or when the cap has room for it. A stranded one gets the verdict that it had, under the kept root. Rot on all five counts as loss.
[The choice](../lost-slices.md) has the other designs.

## What it cost

An export that waited goes back to its payer, even if its volume might yet have been refilled. Each row of waiting exports is some 25 bytes longer, and is written again when one of them is cancelled.
An export that has waited since before level 4 has no tally, so it takes its payer's cancel or a restart of the streams. [One case was fixed later](a-credit-in-a-lost-volume-stays-pending-at-a-restarted-source.md).
