# Two nodes that had set aside the only copies of a volume waited for each other

- Kind: crash or hang
- State: fixed
- Test: `node.TestTwoNodesThatSetAsideTheOnlyCopiesOfAVolumeDoNotWaitForEachOther`

## How it showed

It was left by [the fix for two new disks](two-new-disks-waited-for-each-other-over-a-lost-volume.md), and a developer then showed it. Three nodes had lost a volume, and the other two set their stores aside. Those two never came back, unless a backup had the volume.

## What caused it

A node that may regain a volume from a store that it has set aside counts as silent. Each of the two waited for the other's word.

## How it was fixed

A node that may regain the volume itself does not wait for another that may. It takes its copy of the ledger, and the volume comes back from the store that was set aside.

## What it cost

If its own file has rotted, the node votes without the volume until the other has brought it back. No file is deleted.
