# A machine put back with its mark was believed, though its peers knew better

- Kind: lost data
- State: fixed
- Test: `consensus.TestAResumedSnapshotIsExposedByAPeerThatHeardItsLaterWrites`

## How it showed

A virtual machine's snapshot was resumed. Its disk and its mark agreed, so the node counted as current. With two nodes that had missed a payment
which it had acknowledged, it elected a leader, and the payment was erased.

## What caused it

Only the node's own mark was asked, and that had gone back with the disk. Its peers had heard it go on writing, and kept no note of that.

## How it was fixed

Every message says how far its sender has written, and how far it has heard the receiver write. A node that is told of a write which it lacks becomes a
suspect in a new run before it answers, and takes no vouch. [What is left](resumed-snapshot-among-nodes-that-heard-nothing.md) is the case in which neither peer has heard.

## What it cost

Protocol: four more numbers in every message between a region's nodes.
