# Four nodes that lacked a volume waited for a successor that had never run, and that nobody could excuse

- Kind: crash or hang
- State: fixed
- Test: `node.TestFourGoOnByAnExcuseWithoutAVolumeThoughTheFifthsSuccessorHasNeverRun`, `node.TestAVolumeIsTakenForLostOnlyIfEveryMemberLacksItOrIsExcused`

## How it showed

A tester attacked [an earlier fix](four-nodes-waited-for-the-fifths-word-on-a-volume.md). A volume was lost, node 5 was dead, and node 6 was approved in its place but not yet started.
After a blackout `status` asked for `excuse 5`. That did not free the region, and `excuse 6` was refused. Starting node 6 did, but `status` offered only `vouch`. Nothing was lost.

## What caused it

A node takes a volume for lost once every member of the charter has answered or is excused. Only a voter can be excused. Node 5 was a voter and no member, and node 6 a member and no voter.

## How it was fixed

While an excuse stands, a member that has no vote need not answer. It is still asked, and a volume that it has is fetched first. So the excuse that `status` asks for is enough.
Nothing is deleted, and the nodes go on looking for the volume.

## What it cost

After an excuse, four nodes may serve while the only copy of a volume is on the disk of a successor that has run, has no vote, and is off. `status` shows that the volume has no copy. The runbook says to keep that disk.

The wait that the earlier fix left on purpose is still there. While three nodes serve, nobody can be excused. A fourth that lacks a volume which none of them has waits for a refill, or for the successor to start.
