# Nothing noticed that a region had two histories

- Kind: wrong answer
- State: fixed
- Test: `consensus.TestANodeWithAnotherHistoryAnswersNothingAndKeepsItsDisk`, `consensus.TestASnapshotOfAnotherHistoryIsNotInstalled`, `consensus.TestHistoriesThatUsedOneTermTwiceAreToldApartByTheirRuns`, `cli.histories.txtar`

## How it showed

A region went on from three old disks, and a node that remembered what they had forgotten came back. It exchanged 54,000 messages a second
with its leader, or said that it was ready and answered reads from the other books, or stopped the region by being handed the lead
again and again. At best it waited "to catch up", which invited an operator to empty the last copy. Simulation seed 3775094618000471 met it.

## What caused it

Raft assumes that committed entries never differ, so nothing compared them.

## How it was fixed

Every message names its sender's last applied entry and each member's latest run. A node compares those, and a leader's entries, with what it has
committed. Terms never fall along a log, and a second history begins with runs that the first lacks, so the difference shows even after the log is trimmed.
Nodes that differ ignore each other and raise `two_histories`. The side without a quorum answers nothing and keeps its disk, and installs no snapshot of the other.

## What it cost

Protocol: about 110 more bytes in every message between a region's nodes.
