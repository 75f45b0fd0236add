# Two old disks erased acknowledged payments

- Kind: lost data
- State: fixed
- Test: `consensus.TestTwoOldDisksWaitForTheLastHolder`, `consensus.TestTwoOldDisksDoNotOutvoteTheLastHolder`, `consensus.TestAnyNumberOfOldDisksLoseNothingThatOneNodeKeeps`, `consensus.TestFourThatGoOnWithoutTheFifthSurviveOneOldDisk`, `cli.excuse.txtar`

## How it showed

Three nodes acknowledged a payment. After a blackout two of them came back on old disks. With the two that had never seen
the payment they elected a leader, and the payment was erased, even from the third node if it was up.

## What caused it

A quorum was three nodes known to be current, or any four. Four share only two nodes with the three that committed an entry,
and both of those can be the old ones.

## How it was fixed

A quorum is three nodes known to be current, or all five, of which at most one is known to have lost data. That one now has a vote,
since it may be the last holder. It need not hold a new entry, which could take hours: it need only have answered a heartbeat that
was sent after the entry was made.

When the fifth node is dead, `islandline excuse` lets the other four go on, which survives one old disk. `status` asks for that,
and not for `vouch`, which with one old disk erased a payment in 15 trials of 100.

## What it cost

Availability. Without marks on second devices, one dead node and a blackout, or one dead node and two reboots at once, stop the region
until an operator acts. An election among restarted nodes needs every reply, so it is slower on a network that loses packets.
Protocol: a heartbeat and its reply carry eight more bytes.
