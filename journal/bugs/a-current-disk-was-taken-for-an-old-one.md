# A current disk was taken for an old one, and its region stayed stopped

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestWhatANodeWroteWhileItWasLostIsNotHeldAgainstItsRightDisk`, `consensus.TestAnOldDiskIsNotCalledCleanUntilThatWouldOutlastACrash`, `consensus.TestAgreementSurvivesRandomFaults`

## How it showed
An independent review found two ways in which "a peer has heard of a write that its disk lacks" was said of a current disk. The node then
counted as a suspect and refused a vouch, so with two others away the region stood still until its peers were restarted.

- An operator started a node a few times on a copy by mistake, and then put the right disk back.
- An old disk caught up, was called clean, and lost power a moment later. This was seed 710460 of the random faults.

## What caused it
The [cure for resumed snapshots](resumed-snapshot-was-believed.md). Peers remembered the writes that a node made while it knew its disk to be old, and
their count overtook the right disk's. And `status` called a node clean one write before its disk recorded the welcome that ends the peers' objection.

## How it was fixed
A lost node tells of no writes, just as it writes no mark. A node that was set back is called clean only once its disk has recorded its welcome.
The storms wait for that record too before they damage another disk, and now fail if a sound disk is ever set back.

## What it cost
Nothing.
