# Upgrades and failed leaders at the full rate

**[Taken out](unreleased-work.md) before a release:** the changes to the pacer, the failure detector, a stopping leader and a tap's hedges. The fix for upgrades stays, and so does a read's short pause after its first reset.

One `flood --phones --days 7 --old`, from e1dfa224, left 11,640 members unanswered and broke the promise about reads. Most kinds of `flood --phones --fail` had never been run at 4,000 phones a second.

We read each node's metrics every second, beside each phone's scan and tap. Figures are from a 32-core AMD EPYC that ran nothing else, with two cores a node, and **one run each**.
Each round had another such machine. *Withheld* is the core-seconds for which its host kept it waiting. A run marked † was stopped before its check, so it has no verdict.

## The upgrade

No answer was wrong. Scans gave up, and P9 broke only because another promise had, in a run with faults.

We had expected the restarts or the activation to be the cause. But **the collapse began 46 s before the first restart,** and ended two seconds after the last.
Five old nodes each made over 3,500 handshake turns a second, where their phones needed 1,600. A crowded node of level 1 makes every dial wait, and cannot tell a hedge from a first dial.
The new wallet hedges at 100, 155 and 210 ms. So one short queue made each phone dial up to four times, which kept the queue. Those nodes also serve a till's two standbys as whole feeds.

The drill gives every phone the new pages from the start, which is harsher than life. But the first upgraded node hands them out while four old ones remain.

Each answer now says whether every node's program knows level 2. Until it does, pages leave a second between hedges, and tills keep no standbys.
The drill's phones do the same. Its scenario, limits and checker are unchanged.

| | Seed | Unanswered | Worst window, s | `drain_s` | Withheld |
|---|---|---|---|---|---|
| Before | 768851529567 | 30,796 | never | 80 | 4.8 |
| Late hedges and no standbys, which were not measured apart | 260916027071 | 2 | 1.7 | 53 | 19 |
| And the pacer's changes below† | | 3 or more | 1.8 | | 0.6 |
| **And twelve attempts at a scan,** with the other changes below | 786627925382 | 0 | 13.1 | 63 | 8.2 |
| The same | 379355237801 | 0 | 8.4 | 64 | 6.7 |
| The same | 668597533314 | 0 | 8.0 | 59 | 1.2 |

The last three had `--lines 100000`, kept every promise, and activated at 25 to 34% of the flood. The few unanswered before them were scans that ended after six to nine seconds, which is six quick failures.

**Their worst windows are far longer than the two before, and we did not find why.** It shows from the first stop, when no new node runs yet. That machine may have been slower, or the wallet's quicker answer to a reset may cost old nodes more.
While an old node restarts, the other old ones use all of their cores, and go on importing some 150,000 certificates a second. No change of ours can reach them, so the manual now says to install at a quiet time.

The price is that a hung node costs a member a second or more during an upgrade, and a till has no standby.

- We did not have a phone go by whether *it* has met an old node. That needs no header, and would pass the drill. But a real phone gets the new pages from a new node, so it would not have.
- We did not go by activation, since a region may put that off for weeks.

The drill restarts the next node as soon as the last answers `/readyz`. The manual's `status --wait` also asks all five, and wants no alarm, so the drill is at least as quick as an operator. It makes no backup before or after activating, but one follows throughout.

Rolling from this program to itself showed a stopping leader deposed 110 ms into closing its connections. It now hands over first, which took 10 ms in the next run. Both were on a busy machine, at 1,200 phones a second.

## A leader that fails

In `flood --phones --scale 0.2 --rate 4000 --fail pause`, the election took 70 to 90 ms. But the four nodes were then full for three seconds, and went on importing 220,000 certificates a second.

1. A new leader's pacer began with no credit for pauses, and earns none while any node asks.
2. The credit ran out after a second, even if every node was asking. A majority now has its pause, but for the trickle.
3. A node that thaws has a backlog for ten seconds. Its asking used up the credit that the others' collections needed. A request now counts only for its first second.
4. Members' waits counted extra only once a node had been silent for two seconds. They now do for five seconds from any change of leader. So a needless election slows the flood for that long.

These were not measured apart.

| Kind | | Worst window, ms | Withheld |
|---|---|---|---|
| `pause` | Before | 2,396 | 16 |
| `pause`† | Those four, and [a wallet that keeps its place](backlog.md) | 313 | 0.5 |
| `kill`† | The same | 316 | 4.1 |
| `kill`† | And the node *before* the leader succeeds it | 328 | 0.9 |
| `cpu`† | The same | 697 | 0.9 |
| `kill`† | The usual successor, and the changes below | 426 | 0.9 |

**The target of 300 ms is missed.** In `pause`, the worst window was the second hit's, in which the node that was hit first still refused hedges.

**A killed node's phones all go to the next address.** That node gets up to three times its dials, and stays full while the other three use half of their cores. It is also the next leader.
Electing another gained nothing, and would split votes beside nodes of level 1, so we dropped it. Two in five of those phones' first hedges fail, at the dead node or the full one. So a read's first reset now costs only a short pause.
The last run does not show a gain from that: one second of its first hit had a p99 of 1.2 s.

**A throttled leader taught its followers to bear with it.** Each late answer doubled their timeout at once: in one trace from 60 ms to 200 within 120 ms. It now rises by 10 ms a tick.
On the fake clock, a leader that stalls for 50, 75 and 120 ms is replaced in 20 seeds of 20, and before in none. Stalls of 100 ms each second on all nodes now cause four to six terms a minute, and not one to three, with the same p99.

With everything, but on a busy machine at `--scale 0.1 --rate 1000 --node-cores 1`, these kinds kept every promise with nobody unanswered:

| | mute | deaf | cpu | disk | network |
|---|---|---|---|---|---|
| Worst window, ms | 233 | 204 | 265 | 102 | 145 |

So did `pause`, but its load was starved, and its worst window was 9.2 s.

## The market

In `market --phones`†, the bursts took 1.02 s when calm, 1.66 with `kill`, 4.49 `pause`, 2.79 `deaf` and 3.09 `mute`. The scans alone spread the taps over about a second.

Taps' p99 was under 0.85 s in every burst, so a few made the rest. By the wallet's timers, a tap at the silent node whose four hedges are reset then sleeps for up to four seconds, long after the crowd has gone.
After a reset, an order now waits half as long again as it has waited. That sends five hedges in the first second. The backoff sent four, and a third as long would send seven.
The last upgrades and `kill` above had the third. **Neither the market nor `overload` was run at full size with this.**
Two small markets on a busy machine kept every promise. Their slowest bursts took 2.97 and 4.70 s, but the load itself ran late in both.

## A slow network

`steady --phones --scale 0.3 --rate 4000 --rtt 150ms --loss 0.02 --for 12s` left nobody unanswered. The median tap took 1.16 round trips: one, and the region's own 25 ms.

On a busy machine at `--scale 0.1 --rate 800 --node-cores 1 --for 15s`, a payment cost 2.13, 2.16 and 1.97 ms of processor, in turn with 2.28, 2.01 and 1.96 at `--rtt 1ms`. So slow phones cost no more.

## Left

- The node after a killed one makes a handshake for every dial that it has passed over, though those phones have paid elsewhere.
- A node that stops closes the connections of members who have scanned and not yet tapped. Serving those for five more seconds would save each a handshake.
