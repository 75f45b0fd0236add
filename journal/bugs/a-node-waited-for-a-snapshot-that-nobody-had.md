# A node waited for a snapshot that nobody had

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestThreeNodesGoOnThoughOnlyTheDeadLeaderHadTheSnapshotThatOneNeeded`, `consensus.TestANodeWhoseSnapshotNobodyHasAsksForAVouch`

## How it showed

The simulation's fresh seed 8902544211310719923 failed with "the network has not recovered". Two nodes of a region had lost their disks. Two others asked for a vouch for the third, which said only that it waited "for a copy of another node's ledger".

## What caused it

A leader told a node that was behind to fetch a snapshot of entry 71, and lost its disk. The other nodes had applied only 69, and could commit no more without the node that was behind.

- That node kept the highest index that any leader had named. So it ignored the next leader, who asked for less, and three clean nodes stayed stopped until a fourth came back or that node was restarted.
- Its status put the copy before the election, so it never offered `vouch`.

The first guess was that the simulation's operator was at fault, since it vouches only where a node's own status asks. Changing that would have hidden the first cause, which needs no vouch.

## How it was fixed

A leader's notice lowers the need if no node in touch can meet it. A node with neither leader nor donor says what the election waits for.

To forget the need whenever no donor is in touch was considered, and not tried: a long copy would be dropped at every short split.

## What it cost

Nothing.
