# Two new disks waited for each other over a volume that was lost

- Kind: crash or hang
- State: fixed
- Test: `node.TestTwoNewDisksDoNotWaitForEachOtherOverAVolumeThatIsLost`, `node.TestAVolumeIsTakenForLostOnlyIfEveryMemberLacksItOrIsExcused`, `node.TestANodeOwnsUpToTheVolumesOfAStoreThatItHasSetAside`

## How it showed

A tester deleted a closed volume on all five nodes, and then emptied two, or replaced two at once. With all five up, both said for ever that a node out of reach might have the volume.

## What caused it

A node that copies the ledger asked only its donors what they had. The other new node was no donor, so it was never asked, and counted as silent.

## How it was fixed

If no donor has a volume, the node asks the other members too. Such a member may lend the volume, but counts for none of its three copies.
One that has the volume's file in a store that it has set aside still counts as silent, until it has its ledger again.

## What it cost

A node's answer about its volumes has one more field, `unshelved`. It left [a like wait between two stores that were set aside](two-stores-set-aside-waited-for-each-other.md), since fixed.
