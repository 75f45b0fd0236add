# Starved regions

[The failure detector](failure-detector.md) was adaptive in one place only: a follower's patience. A region that was short of processor still [held elections without end](bugs/a-starved-region-held-elections-without-end.md).

## On the fake clock

Every node is afflicted alike for a minute. Medians of twelve seeds, before and with the first version of the change.

| | Terms | Longest gap, s |
|---|---|---|
| Messages wait 400 ms | 38, 2 | 60, 4.2 |
| Messages wait 800 ms | 22, 2 | 60, 9.1 |
| Messages wait 250 ms and syncs 300, and nodes are stopped half of the time | 14, 2 | 14.6, 3.3 |
| Nodes are stopped for every other second | 14, 11 | 1.9, 1.9 |

Every message already carries its sender's delay. So each node takes the delay that a majority do not exceed, and stretches its limits until a lease holds eight of those (`consensus/flow/slowdown.go`).
The stretch is at most sixteen, and halves in five seconds, or [ends once most nodes are quick](bugs/one-stall-slowed-the-next-failover.md). Raft's check for a quorum cannot be changed while it runs, so the leader repeats its followers' last replies to it.

We weighed doubling the lease with each recent term, as patience is doubled. That needs no measurement. But true failures begin terms too, so a run of them would have left a lease of many seconds for minutes.

The last row is not cured. A node that is stopped for a second looks just like one that has failed, and the others are then quick. The gaps are no longer than the stalls make them.
Stretching the turns in which followers stand changed nothing, and was dropped.

## On real processes

Five nodes, built with the race detector, shared one core of a busy machine, where they could decide about 130 payments a second. `drill steady --scale 0.005 --rate 300 --for 30s`, one run each.

| | Elections | Median, s | Unanswered | Longest gap, s |
|---|---|---|---|---|
| Before | 9 | 21.4 | 24 | 1.6 |
| Stretched limits, and a ration of handovers | 2 | 7.7 | 1,189 | 10.0 |
| And a slow leader that stays sends its clients away | 3 | 7.1 | 0 | 5.1 |

We had guessed that the lease was the whole cause. With stretched limits alone the real nodes held as many elections as before, and their logs said why: each leader found itself three times slower than the rest, and handed over.
So handovers are rationed. That alone made things worse, since a handover had also shed the leader's clients. It now sheds them without leaving.

At 600 a second, the run with the ration alone did not end in its 170 s, and we did not repeat it.
