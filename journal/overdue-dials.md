# Overdue dials

With two of five nodes down, [members went unanswered](bugs/members-went-unanswered-with-two-nodes-down.md) in each of 18 full runs. After a stall of ten seconds some did too.
This follows [the backlog](backlog.md) and [the return of two nodes](return.md).

## A model

Our machine was too busy for a fair drill, so we first ran the real admission code and the drill's real hedging on a fake clock, with a throw-away model of the processor.
It charges 0.45 ms for a handshake, 0.25 for a request, 0.08 on each node for applying and 0.05 for a refusal, and has a quarter of the rate on a quarter of the cores.
It has no tills, imports or evictions, so it is kinder than the drill. *Slower* multiplies every cost. Each figure is the unanswered of 100,000, in one run.

| After a stall of ten seconds | 1.3 times slower | 1.5 times |
|---|---|---|
| Before: stale dials have a seventh of the cores | 3,460 | Not run. 15,033 at 1.6 |
| They have all idle time and every fourth turn | 0 | 4,750 |
| The same, and each host always has a last resort | 6,365 | Not run. 17,607 at 1.6 |
| Oldest first after 1.5 s | 0 | 0 |
| Oldest first after 8 s | 0 | 0 |
| **Oldest first after 15 s** | 0 | 0 |

| With two nodes away for 80 s | 1.2 times slower | 1.3 times |
|---|---|---|
| Before | 0 | 5,705 |
| Every fourth turn | 0 | 6,279 |
| Oldest first after 1.5 s | 1,230 | 13,202 |
| Oldest first after 8 s | 0 | 5,588 |
| **Oldest first after 15 s** | 0 | 0 |

Our first design was the third row of the first table, and it was worse than no change. While all five nodes serve, a kept hedge is nearly always a second handshake for a phone that has a place.

Plain first come, first served fails for the like reason. A phone that is greeted within 100 ms sends no hedge, so newest first does the least work, but it puts all of the wait on a few.
So a node goes newest first for as long as that loses nobody, and oldest first from 15 s. A wallet waits for 25. A dial whose turn comes after 23 s is reset, or a long overload would greet only phones that had left.

## Who is absent

A host has a last resort only while the crowded nodes know that others are absent. They went by reports that come once a second, and counted a node present if it was within 2.5 s of them.
But a node sends its phones away when it is far less behind. In between, those phones were refused everywhere, and a scan ends after six quick failures, which take 7 to 11 s.

A node that gets hedges now calls a roll ten times a second. A peer is absent if it is silent for 250 ms, or reports no load, as one that sends its clients away always has. No message changed.
Hosts are divided by rendezvous hashing, so that one node's going moves only its own.

Two more changes were made by reasoning, and not measured alone. A node that is catching up is idle, and no longer counts as quicker than a busy one, which would send its own phones away.
And while only three nodes are sound, imports get only a trickle once members take half of the cores. In a small drill they had gone on at 100,000 a second while hedges were being refused.

At its last resort, a hedge does not count stale dials as a backlog, so it goes ahead of what a stall left. It is kept either way, so that costs no handshake. This was put back after the runs below, and is not measured.

## At full size

`flood --phones --down 2 --give-up 2m --lines 0`, on 32 cores that ran nothing else, with all of the above. The drill also read three nodes' metrics every few seconds.
The two builds took turns, on fresh seeds. Neither yet made each answer wait for a peer's digest. **No payment went unanswered, and every promise was kept.**

| Hedges are refused behind | Seed | Worst window's p99, s | Catching up, s | Core-seconds withheld |
|---|---|---|---|---|
| 128 dials a core | 884465155403 | 7.0 | 39 | 4 |
| 128 | 978152971498 | 5.6 | 45 | 14 |
| 128 | 645506237315 | 4.0 | 33 | 4 |
| **32** | 781265557112 | 2.3 | 34 | 4 |
| **32** | 940747853569 | 4.8 | 35 | 2 |
| **32** | 550634588452 | 4.1 | 34 | 2 |

The third run of each left one read unanswered, which the checker did not hold against it. No flood had drained in its two minutes.
We kept 32, though the ranges overlap. It [had been worse](backlog.md#a-last-resort) while a silence took two seconds to notice. It was not tried in a market.

**The 300 ms is still missed,** in three places.

- For eight seconds after the failure the three nodes use nearly all of their six cores, and up to 4,100 dials wait. The worst second's p99 is 1.9 to 2.7 s.
- For the rest of the minute they use 4.4 to 5.4 cores, and the worst second of each ten mostly has 0.3 to 0.9 s.
- As the two return, 4,600 to 10,700 dials wait at the other three, and the worst second has 2 to 6 s. Most likely those are old dials that a booting node's closed port passes on.
  [Binding the port early](return.md#what-was-kept) once cured that. We did not try it again.

## Small drills

These ran on eight cores of a machine with a load of about 100, so they mostly measure its other work. *Starved* is the drill's word for its own load.

| | Before | After |
|---|---|---|
| Two down for 30 s, at 1,300 a second: worst window, s. Nobody was unanswered | 1.3 (starved), 0.53 | 18.7 (starved, and without the imports' headroom), 0.31, 2.4 (starved) |
| The same at 1,800 a second: unanswered | 17,835 (starved) | Not run |
| A stall of ten seconds, at 1,500 a second: unanswered | 2 (starved) | 0 (starved) |

The stall was not run at full size.

## With every fix

The same full-size drill ran six times in a row on the program of 0b155ab1, on fresh seeds. The checker passed each, and no flood had drained.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Payments unanswered | 1 | 0 | 0 | 0 | 0 | 0 |
| Worst window's p99, s | 10.2 | 1.5 | 5.6 | 8.0 | 4.1 | 6.5 |
| Core-seconds withheld | 42 | 2 | 6 | 2 | 2 | 3 |
