# A credit in a lost volume stays pending at a source that was restarted too

- Kind: crash or hang
- State: open
- Test: `ledger.TestACreditInALostSliceSettlesThoughItsSourceWasRestartedToo`

## How it showed

It is what is left of [exports that never settled](exports-in-a-lost-volume-never-settle.md). A region credits an export, and loses its volume on every disk and backup. Before the source has heard, the trustees restart the source's streams, as after a restore or a theft.

## What caused it

The source may now have another export at that index. The destination has only the root at the end of the slice, so it can tell the two apart only for the slice's last export.

## What was tried

To answer under the kept root, as for any other source, would halt the new stream of one that has lost the slice's end. Such a source could not send the records again either.
A source that has kept them could, but [that needs a way to ask, and to carry them](../lost-slices.md).

## Known issue

The payee has the money, and the payer's export stays pending until the volume is back. Other payments cross. `status` raises `history_needed`.
