# A machine put back with its mark loses payments, if its peers heard nothing since

- Kind: lost data
- State: open
- Test: `consensus.TestAResumedSnapshotLosesNoPaymentThoughNobodyHeardItsLaterWrites`

## How it showed

Two nodes are cut off just after a third's machine is copied, disk and mark together. The third helps to acknowledge a payment, is put back to the copy,
and meets only those two. The three elect a leader, and the payment is erased.

## What caused it

The three hold the very bytes that they would hold if the third had lost power at the moment of the copy. In that history they are a majority with
sound marks, and must go on paying.

## What was tried

- Peers now [remember the node's later writes](resumed-snapshot-was-believed.md). That exposes a copy from before the cut, unless both peers have restarted since.
- The peers' account of elapsed time was worked through, and not built. They know how long the node was silent, and it was silent just as long if it was
  switched off. A limit on that time would stop three marked nodes after every longer power cut, and would still miss a shorter absence.
- The virtual machine's generation id was not built. Linux does not let a program read it, and only signals a change to a machine that is resumed with
  its memory. A machine that boots from copied disks is told nothing.

When the nodes that have the payment return, they raise `two_histories` and keep their disks, if they had learnt that it was committed.

## Known issue

If a node's machine is put back to a snapshot together with its second device, and then reaches only two nodes that were cut off or have restarted since
the snapshot, payments made meanwhile can be lost. Never resume a snapshot of a node.
