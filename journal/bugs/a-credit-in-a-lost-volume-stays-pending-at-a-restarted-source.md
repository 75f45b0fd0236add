# A credit in a lost volume stayed pending at a source that was restarted too

- Kind: crash or hang
- State: fixed
- Test: `ledger.TestACreditInALostSliceSettlesThoughItsSourceWasRestartedToo`, `ledger.TestASourceThatLacksTheKeptRootSettlesNothingUntilTheSliceIsBack`

## How it showed

It was what was left of [exports that never settled](exports-in-a-lost-volume-never-settle.md). A region credits an export, and loses its volume on every disk and backup. Before the source has heard, the trustees restart the source's streams, as after a restore or a theft.

## What caused it

The source may now have another export at that index. The destination has only the root at the end of the slice, so it can tell the two apart only for the slice's last export.

## How it was fixed

From the switch to level 4, the destination answers under the kept root, and the source judges. If it has that root, the export is the same, and settles.
If not, it halts nothing and asks again, in a request that only the slice may answer. [The choice](../lost-slices.md#a-source-that-was-restarted-too) has the other designs.

## What it cost

One more kind of control record. An export [still waits](a-credit-stays-pending-if-both-regions-lost-its-slice.md) for the volume if its source has lost the slice's end too, since no record is then left that could identify it.
Between the activation and the switch, any such credit waits.
