# Four nodes that lacked a volume waited for ever for the fifth, though it was excused

- Kind: crash or hang
- State: fixed
- Test: `node.TestFourGoOnByAnExcuseWithoutAVolumeAndFetchItIfTheFifthComesBack`, `node.TestAVolumeIsTakenForLostOnlyIfEveryMemberLacksItOrIsExcused`, `cli.TestScripts`

## How it showed

Two testers followed the runbook, and restored four nodes with `--history-later --without 5`. No leader was ever elected. The same came of a blackout with one node dead, before a refill or after a volume was lost for good.
`backup refill` sent nothing, since no node was ready. `excuse 5` said that the region went on, and it did not.

## What caused it

A node that cannot prove its disk current takes no entries while it lacks a scarce volume. It stopped waiting for one that nobody had only when every member had said so. That included the member that the operator had said to go on without.
`refill` and its client spoke only to ready nodes. `excuse` reported success as soon as one node took the word.

## How it was fixed

A node that is excused, or was left out of a restore, need not answer. All the others must, and a volume that any of them has is still fetched first. Nothing is deleted, and the nodes go on looking for the volume.
`refill` also sends to a node that is not ready, if it lacks volumes and is not copying the ledger. `excuse` says that the region goes on only once a node is ready, and otherwise exits 1.

## What it cost

After an excuse, four nodes may serve while the only copy of a volume is on the excused node's disk. That takes a volume that was on fewer than three disks already, or two old disks among the four. `status` shows that it has no copy.
`excuse` may take as long as `--timeout`.

One wait is left on purpose. While three nodes serve, nobody can be excused. A fourth that lacks a volume which only the dead fifth may have then waits, until a refill or until the fifth is replaced. The runbook gives both ways out, and `node.TestANodeThatWaitsForADeadNodesWordOnAVolumeGoesOnOnceThatIsReplaced` takes the second.
