# A backlog paced by idle time, and fewer hedges

With two nodes down on a busy host, 6,344 members went unanswered. After a crush, new members were slow for up to twenty seconds.
Traces of single phones, which a model made, gave three rules:

1. A node never idles while a needed dial waits, unless admitted members' taps will need that time.
2. A request dials each node once, and again only when all have failed or grown old.
3. A node that goes says so first, and one that comes binds first.

[The third, and the second's patience,](coming-and-going.md) came first. This entry is of the first rule, and of a second design in which fewer hedges are sent. **Both were kept, since they mend different things.**

## The model, at the misses' real size

The door's model had shown a second's wait where real nodes left thousands unanswered. It lacked three costs, which `newFloodedRegion` adds:
a tenth of each node for heartbeats, imports and consensus; collections; and orders that wait at each hop for nodes that are stalled.
It then left 4,634 unanswered at 4,000 a second, and 22,540 at 4,400. Three such nodes can serve about 4,190 on a busy host, with no hedge at all.

The figures below are of one seed, at a sixth of full size. Two nodes are down for a minute on a busy host, or for twenty seconds on a quiet one. *Dials* are for each phone, in the middle of the outage.

| | Quiet, 4,000/s: worst window, ms | Quiet, 4,800/s, s | Busy, 3,000/s: ms; dials | Busy, 4,000/s: unanswered; dials | Busy, 4,400/s: unanswered |
|---|---|---|---|---|---|
| Before | 239 | 15.4 | 340; 1.26 | 3,228; 2.57 | 21,156 |
| Answers name the absent, alone | 239 | 11.7 | 331; 1.10 | 2,802; 2.36 | 19,284 |
| The pace, and overdue dials first, alone | 244 | 1.0 | 368; 1.25 | 0; 2.71 | 10,236 |
| Both | 244 | 1.0 | 334; 1.11 | 0; 2.46 | 7,356 |
| **As kept,** with hedges 30 ms apart | 214 | 1.4 | 307; 1.15 | 18; 2.55 | 19,518 |

The third and fourth rows had a door with a line more, whose dials gave way as soon as they were 50 ms old, and retries that said so. Near the limit the model is chaotic, and seeds differ by as much as rows do.
With the last change below, four seeds left nobody unanswered at 4,000. **They still wait fifteen seconds.** No order of service makes time that the nodes lack.

## What was kept

**Dials that can wait take twice the time that the cores stand idle.** That follows what a payment really costs, where a fixed 45% was too low for three nodes and too high after a crush.
A gap in the door's own clock counts as withheld, and not as idle. Spare dials take as long as the cores idle, and no longer make imports yield.

[Such a pace had lost once](idle-time.md), in an upgrade and a market, where dials that were labelled spare were wanted. We found one way in which that happens.
An order that heard "busy" while its hedges waited dialled a further node, and then had no room left to use the connection that it had. It now asks on that connection.

| Times the idle time | A stall's last answer in the model, s | Real nodes of one core, after a crush |
|---|---|---|
| 3, and 5% of the cores besides | 13.7 to 14.0 | 87 to 97% busy, with seconds of 500 to 900 ms |
| **2, and 2%** | 14.1 to 14.6 | No second over 200 ms, on a quieter machine |
| 1.5, and 2% | 14.5 to 15.2, which misses | |

**While nodes are absent, a dial that has waited 15 s goes first.** At 8 s, 54 went unanswered, and at 4 s 3,930, since all phones then hedge. With all five nodes the same rule made a mild crush last 12 s longer, so it does not apply there.

**A node counts as absent for some seconds after its return.** Otherwise a first dial that had given way was held, while the hedge that it had given way to had become spare.
With no such time, or a quarter of a second, over one member in a hundred of the next second or two went unanswered, in five runs of six. With one second that was so in one run of three, and otherwise they waited 15 to 17 s, since the crowded nodes stopped passing phones to the idle ones.
With eight it never was, and the waits from the third second on were 1 to 5 s. **But they last for seven seconds and not five, and the target is three.**

**No turn is kept for spare dials while nodes are absent,** unless a host hogs the line. Ten seeds of two silent nodes on a busy host had worst windows of 0.47 to 1.3 s before all this, 0.54 to 2.4 with the rest of it, and 0.45 to 1.1 with this too.

**Answers name the absent nodes.** On a busy host most orders take over 80 ms, so most taps hedged. But with two nodes absent no other can fail without ending the quorum, and a hedge can hardly help.
A wallet now hurries only for as many nodes as may still fail, and otherwise hedges after a second. So does one whose scan stood in a backlog. A device whose own path to its node breaks just then waits that second.

**Labelled hedges go 30 ms apart.** One phone in 25 meets three silent doors, so the last hedge's time is the floor of the p99. Other switches differed a little between these rows.

| Second and third hedge, ms after the one before | Quiet, 4,000/s, ms | Handshakes for each phone | Busy, 3,000/s, ms |
|---|---|---|---|
| 50, 50 | 241 | 1.00 | 334 |
| 50, 0 | 226 | 1.10 | 322 |
| **30, 30** | 206 | 1.02 | 312 |
| 0, 0 | 184 | 1.24 | 1,110 |

## What lost

These are in "door: try a line of their own for dials that have yet to hedge", and in the commit after it. They ran only in the model.

| Design | Gain | Why it lost |
|---|---|---|
| Once the queue has stood for 100 ms, greet first those who have yet to hedge | It ends the feedback: 1.66 dials a phone for 2.71, and 5,670 unanswered at 4,400/s | A short deficit falls on a few. Quiet at 4,800/s gave 5.6 s for 1.0, and liars got 8 s for 0.23 |
| A retry names only the dials that still wait, and is needed | 0 unanswered for 42, on one seed of two | A crush's retries then fill the late line, and its goodput fell from 0.72 to 0.69 |
| A full node resets first dials, and a wallet takes that and one more reset for "busy" | Goodput at three times the peak of 0.83 for 0.72, with one door. With the other, 0.75 | Up to 174 members who came after the crush went unanswered. And by our reasoning a few hundred addresses could shut out the rest, where today each host has its turn |
| The wallet no longer tells a reset from a closed port by its time | One guess fewer | Each refused phone makes a fourth dial, which [took goodput to 0.63](coming-and-going.md). **So that guess stays** |

A till's code could name the absent nodes too. We did not build that: half of all payments have no till, so the p99 would stay, and a dial to a dead node costs the living nothing.

## On real nodes

Each pair ran once, in turn, with `--phones --lines 0`, on a 32-core AMD EPYC that had nothing else to do. Before is 4b51d1a8, and after is 422524a9, which differ only by this entry's changes, with one second for a node's return.
Every run kept every promise. † means that the host withheld over 20 core-seconds.

| Drill | Figure | Before | After | Seeds | Withheld, core-s |
|---|---|---|---|---|---|
| `flood --days 2 --down 2 --down-for 15s` | Wait, ms | 336 | **238** | 185091772956, 748554017545 | 1, 2 |
| `flood --days 3 --down 2 --down-for 30s --steal 0.2` | Unanswered | 28,169† | **0** | 837150575405, 801671141935 | 155, 1 |
| | Wait, ms | | 746 | | |
| `overload --scale 0.5 --node-cores 1 --rate 4000` | Goodput; recovery, s | 0.58; 14.0 | **0.92; 0** | 997531966527, 925551106545 | 4, 0 |
| `market` | Slowest burst, s | 1.88 | 2.02 | 566102434153, 349260416473 | 13, 3 |
| | Calm, killed, paused, deaf, mute | 1.08, 1.37, 1.88, 1.82, 1.83 | 0.95, 1.93, 1.96, 1.82, 2.02 | | |

**The second row compares nothing,** since its first run had a far busier host and a starved load. Its second run had a second of 1.1 s as the nodes fell, and then seconds of 250 to 460 ms until they had caught up. After that none was over 250.
The parts were timed apart only in the model. Another pair on such a machine had given the old door a goodput of 0.81, so the crush's first figure moves much between runs.

**The crush did not repeat well.** [A second run](published-figures.md#the-runs-of-b6d1f66b-and-47ef32a3), with the round's other changes and eight seconds for a return, had a goodput of 0.63 and took 16.9 s to recover, with a worst window of 642 ms. Its market took 2.43 s.
So one run in two meets those targets, and the gain above is not established. We kept no trace of it. The drill takes 4,000 a second for the peak, and a slower machine's is lower.

## What stands in the way

- **Two nodes down on a busy host.** An order needs all three nodes at each hop, and each is stalled for a fifth of the time. So the median is 120 ms with no queue at all, and a phone that also meets three silent doors passes 300.
- **A market.** The calm burst already fills five nodes for 0.95 s. With the leader gone, four nodes do that work, and a handshake for each of its 2,000 buyers and their repeats, after an election. Every other buyer's order is slow too, and so sends two spare dials.
  By our arithmetic that is 1.7 s. At three tenths of the size the bursts took 0.8 to 1.1 s, and the region went without an answer for under 90 ms, so it is not the election. We did not trace the killed leader's burst, which took 1.21 and 1.37 s before these changes, 1.93 and 2.43 after them, and 2.22 in release 0.4. The second for which a wallet may now put off its hedge is a suspect.
