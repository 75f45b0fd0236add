# A machine put back with its mark loses payments, if its peers heard nothing since

- Kind: lost data
- State: limit
- Test: `consensus.TestAResumedSnapshotLosesNoPaymentThoughNobodyHeardItsLaterWrites`, `consensus.TestTwoMachinesThatArePutBackLoseNothingThoughTheThirdHeardNothing`, `consensus.TestAResumedSnapshotLosesNoPaymentIfOneOfTheThreeHearsTheFollower`, `node.TestThreeNodesHeedAFollowerThatHasWhatOneOfThemHasForgotten`

## How it showed

Two nodes are cut off just after a third's machine is copied, disk and mark together. The third helps to acknowledge a payment, is put back to the copy,
and meets only those two. The three elect a leader, and the payment is erased.

The simulation found a second form. Two nodes are put back with their marks, and meet a third that has heard nothing since.
If the third saw either start again, nothing is lost: `consensus.TestTwoMachinesThatArePutBackLoseNothingIfTheThirdSawOneOfTheirRunsEnd`.

## What caused it

The three hold the very bytes that they would hold if the third had lost power at the moment of the copy. In that history they are a majority with
sound marks, and must go on paying.

## What was tried

- Peers now [remember the node's later writes](resumed-snapshot-was-believed.md). That exposes a copy from before the cut, unless both peers have restarted since.
- The peers' account of elapsed time was worked through, and not built. They know how long the node was silent, and it was silent just as long if it was
  switched off. A limit on that time would stop three marked nodes after every longer power cut, and would still miss a shorter absence.
- The virtual machine's generation id [is now bound into the mark](a-machine-booted-from-a-snapshot-was-believed.md), where a hypervisor shows one in a file. Linux's own driver shows none.
  It only sends an event to a machine that is resumed with its memory, when the node is already running again. The kernel's `boot_id` changes at every power cut too, and the firmware's `product_uuid` at neither.

When the nodes that have the payment return, they raise `two_histories` and keep their disks, if they had learnt that it was committed.
That rests on a new term or a new run, so it misses a leader that is resumed with its memory and goes on in its term.

**Nothing copied is lost if the backup follower reaches one of the three before they elect.** They then [wait for a node that has what it holds](../waiting-for-the-follower.md#elections). The last two tests show that.
A region is [founded with its follower](../the-follower-in-the-charter.md) by default, and the outside check's `snapshot` is played on such a region.

## Why no fix is possible

What is left is three nodes that hear nothing from the follower in time, or that need no election, and a payment that it had yet to copy.

Take two histories that are the same until nodes B and C are cut off and node N's machine is copied. In the first, the power fails at that moment. In the second, N and the other two acknowledge
a payment, the power fails, and N's devices are put back to the copy. In both, N, B and C start at the same later time, and the other two stay off.

What three nodes do depends only on their devices, their clocks, and what they are told. N's devices are the same in both, since the copy is of all of them. B's and C's are the same, since nothing reached them.
The clocks are the same. `consensus.TestAMachineThatIsPutBackLeavesTheSameBytesAsAPowerCutThatMustNeedNobody` compares every byte. No change to what is written or sent alters this: the copy
includes whatever N wrote before it, and undoes whatever N wrote after.

So the three act alike in both, and if they pay in the first they lose the payment in the second. There are only three ways out.

- They never pay without a fourth node or an operator. A region that keeps no marks does just that, and does not have this bug unless a machine is resumed with its memory. With marks it would break the promise that a power cut needs nobody.
- The payment waits for a fourth node. Then no region could pay with two nodes down.
- Something that the copy leaves out tells N. That is a mark on a device that is not put back, a generation id, or the backup follower, and each is used where it exists. This bug is the case in which none does.

## Known issue

Suppose that a node is rolled back to a snapshot together with its second device, and the hypervisor does not tell it.
If it then reaches only two nodes that were cut off or have restarted since the snapshot, the payments made meanwhile can be lost.
The backup follower prevents that for all that it has copied, if it reaches one of the three before they elect a leader.
Otherwise they cannot tell this from a power cut, from which they must recover unaided. Never resume a snapshot of a node.
