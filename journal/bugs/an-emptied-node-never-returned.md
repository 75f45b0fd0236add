# An emptied node never returned, since each change of leader wasted its copy

- Kind: crash or hang
- State: fixed
- Test: `node.TestAnEmptiedNodeNeedsRoomForOneCopyThoughTheLeadMovesTwiceUnderLoad`, `consensus.TestALongCopyOutlastsTwoChangesOfLeaderUnderLoad`, `consensus.TestTheLeaderIsTheLastNodeAskedForASnapshot`

## How it showed

A node with a large ledger took copy after copy, and the second did not fit on its disk.

## What caused it

The leader sent the copy. That made it look slow, so it handed over, and a copy from an earlier term was thrown away.

## How it was fixed

The node [pulls its copy from followers](../repair.md), and a copy owes nothing to a term.

## What it cost

A new protocol between nodes.
