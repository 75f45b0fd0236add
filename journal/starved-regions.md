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

## With two down

The runs above had all five nodes. A model repeated them with two down, for a minute and on four seeds, and then with [a leader that bears a stall](bugs/three-nodes-gave-up-their-leader-at-each-stall.md) while it has a bare majority.
The trouble began a second after the two fell silent in the first column, and five seconds after in the second. The bug's test has one story for both. A dash is a run that ended with no leader.

| Each of the three | Terms; longest gaps, s: before | After |
|---|---|---|
| Loses a fifth of its time, 10 to 50 ms at once | 0 0 0 0; 0.15 | Not run |
| Is stopped for 300 ms in 1,300 | 3 3 1 2; 0.7 to 1.6 | 0 0 0 0; 0.8 to 1.0 |
| Is stopped for 600 ms in 3,600 | 15 14 – 14; 2.7 to 4.0 | 0 0 0 0; 1.3 to 1.9 |
| Is stopped for every other second | – – – 4; 2.7 to 15.9 | 0 0 0 0; 2.5 |
| Has its messages wait 400 ms | 1 2 2 5; 3.2 to 20.3 | 0 0 0 0; 0.8 to 1.2 |

So a busy host alone never cost three nodes their leader. Real nodes agree: two floods with `--down 2 --steal 0.2` that jammed for a minute or more held 3 elections and 1, of which one each was for the leader that we had stopped.

The small network that once [collapsed on three cores](flaky-tests.md) was run on three again, once, and kept every promise.

One fixed limit is left. Nodes have two seconds for a handshake with each other. In a test process whose clocks ticked eight times too slowly, three regions never finished founding, most likely for that reason.
A longer limit would keep a node waiting on a connection that a proxy had swallowed, so we left it.

## Seven ways for a leader to fail

    drill flood --phones --lines 0 --scale 0.12 --rate 1500 --days 18 --fail KIND

Six kinds had never been measured with phones. **These runs do not show whether the wait holds.** Compilers and tests shared the cores, so seconds with no fault had a p99 of 200 ms or more in all but one. A star marks a starved load.
At 4,000 a second, two runs jammed before their first fault and left reads unanswered. The second column came after the door was paced by idle time.

| Longest gap between answers; wait, ms | First | Second |
|---|---|---|
| `kill` | 181; 12,664* | 77; 125, while the machine was quiet |
| `pause` | 213; 506 | |
| `mute` | 364; 1,699* | 97; 1,809* |
| `deaf` | 368; 6,835* | 157; 784 |
| `cpu` | 171; 2,649* | 141; 3,343* |
| `disk` | 153; 983 | 82; 530 |
| `network` | 154; 567 | |

They do show that elections are not what members wait for. In the logs that we read, followers gave a leader up after 60 to 194 ms, and had another within 35. A slow disk ended in a handover. Three runs also deposed a sound leader, once or twice.
In `market --phones --scale 0.3` no gap passed 87 ms, and the bursts took 0.78 s when calm, and 1.00, 0.77, 1.14 and 0.77 with a leader killed, paused, deaf and mute. So nothing in the detector or the roll was changed.
