# A restored region's unplugged archive counted as lost

- Kind: wrong answer
- State: fixed
- Test: `archive.TestWhatARestoredNodeReadOnTwoDrivesIsNotLostWhenTheyAreUnplugged`

## How it showed

A tester, which was a model, restored a region with two of its three drives, and later unplugged them. It signed a partial confirmation, and another region's `recover` offered to go on without history that had three sound copies.

## What caused it

A node wrote a volume's first note only after it had read three copies. With no note, a volume out of reach was lacked.

## How it was fixed

One copy that was read back earns the note. A volume still leaves a node only for three.

## What it cost

Peers take such a node's word that the volume is archived, which counts for no copy. A drive that is unplugged before its first reading, against the alarm's advice, still leaves its volumes lacked.
