# More work than processor

**[Taken out](unreleased-work.md) before a release:** the 200 ms of dials in order, and the quicker catching up. Stale dials still keep their pace.

Four drills ask more of a region than its cores can do: two nodes down, a market, a stall and a crush. Tuning for one had [kept](backlog.md) [hurting](return.md) another, so we did the sums first.

**In one run a stall's `recovery_s` fell from 15 to 1.6. Every other target here is still missed.**

## Method

*Measured* figures are from two 32-core AMD EPYC machines, A and B, that ran nothing else, at full rate and membership. Their hosts withheld 72 and 80 core-seconds in ten minutes.
Each is **one run of a traced build, stopped before its check.** Nothing was alternated, and the two machines cannot be compared: B also had other changes to the flood.
The trace counted each dial by what it was for, and by whether it was used, wasted or reset.

*Modelled* figures are from a throw-away event simulation of five nodes' queues and the wallet's timers, with one seed. A phone cost it 0.52 ms for the handshake, 0.15 for the scan and 0.4 for the order.
A home screen cost 0.3, and a refusal 0.03 or 0.05. A collection halved a node's speed for 200 ms. With the old rules it gave 15.4 and 19.7 s for the stall, where we had measured 15.1 and 18.8.

## What was kept

| Change | By itself | Its price |
|---|---|---|
| Dials go in order for 200 ms, not 60 | The stall's `recovery_s` was 1.6 on A, against 15.1 earlier on another machine. Modelled, 2.3 against 15.4 | In a standing queue every phone waits 200 ms, and so hedges. Modelled, two down went from 1.9 s to 2.0. The plain flood was not timed with it |
| Stale dials keep their pace beside kept hedges | Not measured alone. Before it, phones that dialled just after a failure waited 18 s, while later ones waited 5 | Needless dials may take a seventh of the cores ahead of kept hedges |
| A leader whose members queue sends a piece of a follower's backlog with every round | On the fake clock, with syncs of 40 ms, a node that had missed 20 s was back in 0.95 s, not 7.95. On A it was about 7 s either way | Up to 128 KiB more a round. Not tried on a thin network |

A collection leaves about 100 ms of work. With a tenth of the cores spare that takes a second to clear, and a dial that has been passed over waits for all of it.
In order, nobody waits much over 200 ms. The 60 ms had been chosen to save hedges, but a refused hedge costs only a tenth of a handshake.

We had meant to make catching up give way to payments. But the two nodes that return are two fifths of the region's cores. On slow machines few rounds are quick, and they then need two minutes for each that they missed.
That may be why [five slower machines](scale.md#old-regions-long-splits-and-two-down) stayed slow after the return. They were not run again.

## Two nodes down

`flood --phones --down 2 --down-for 18s`, with three or six days. No drain was timed.

| | Unanswered | Worst window, s |
|---|---|---|
| A, as it was | 1 | 6.8 |
| A, as it was, with a loop taking a fifth of each core, and down for 20 s | 0 | 5.4 |
| A, in order for 200 ms; tills come back 2 to 10 s late; other reads hedge after 1.5 s | 0 | 3.8 |
| **B, as kept** | 0 | **1.9** |
| B, and one entry of imports a second, not four | 0 | 3.2 |

The second row beat the first with less processor, so differences of this size prove little.

**We expected wasted handshakes, and found few:** mostly under 200 a second of over 4,000. The nodes are simply full. Three hold about 4,300 phones a second, so they have 0.4 of six cores to spare.
A failure adds 6,400 taps that need a handshake, at 0.52 ms, and 2,000 tills, at 0.8. That is 4.9 core-seconds within four seconds, against 1.6 spare.
The other 3.3 are over half a second of all six cores, even if everyone shared the wait. They fall on the two phones in five that dialled a dead node.
To meet 300 ms a phone must cost about a sixth less.

| Tried | | |
|---|---|---|
| Tills come back late | Modelled, 0.9 s against 1.8 | Not kept. A till would be shown as out of touch for up to ten seconds after any failure, crowded or not |
| Kept hedges share one line with first dials | Modelled, 5.7 s | First dials then hedge too, and cost two handshakes |
| Hedges are refused once a queue has stood for 30 ms | Modelled, 1.8 s against 1.9 | No gain |
| Home screens wait behind handshakes | Modelled, 1.4 s, and no gain on nodes a tenth slower | They hedge, which adds a seventh or more to the handshakes |
| A smaller trickle of imports | The last row above | By the sums it frees 2% of the cores. The run showed no gain, so imports still trickle |

**On slower machines some must go unanswered.** Modelled at seven tenths of the speed, three nodes answered 2,950 a second under the old rules and the new, and 37,000 scans gave up in an absence of a minute or more.
That is near the 41,111 of the five slower machines, whose speed we did not measure.

**Full cores alone caused no election** in any run on A or B, the two crushes included. So the failure detector is unchanged, and the slower machines' elections are not explained.
On a busy machine, where other work left each node a third of one core, the old code held seven in 80 s. Five were handovers by a leader that was 0.1 to 1.6 s behind, and two followed a majority's doubt.

As kept, on that machine, `flood --phones --scale 0.1 --days 5 --node-cores 1 --rate 1800 --down 2 --down-for 30s` was far too much for both nodes and load, which ran 44 s late.
It is the only run here that was checked. **It left 11,549 of 65,556 unanswered, and broke the promise about reads,** and so P9, but none about money. The two nodes caught up in 4 s.
Only one of its four terms followed the failure. The others began as the two returned and seven seconds later, so **needless elections remain.** We did not trace them, or run the old code in the same way.

## A stall

`steady --phones --freeze 5 --stall 10s`, for 38 or 36 s.

| | Unanswered | `recovery_s` | Last answer, s |
|---|---|---|---|
| **A, in order for 200 ms** | 0 | **1.6** | **32.4** |
| B, and stale dials on a fifth of the cores, and fewer retries; the machine's first run | 316 | 18.5 | never |

On A the stalled dials were all greeted within about 15 s of the thaw, so nearly all had their receipts by 19. The 32.4 fits a scan that lost its place, and so made [its last attempt at 29 s](return.md#what-was-kept). We did not trace it.

To answer everyone in 15 s, 40,000 scans must be let in within 11, since members think for four. That is 7,600 phones a second with the new ones, and the region holds under 6,800.
The second row tried it. Nodes greeted 9,200 a second, and four seconds later the orders shut new phones out.

## A crush

`overload --phones --rate 6000 --for 51s` offers 18,000 phones a second for 17 s. **It did not recover on either machine** before the calm's 17 s were over.

| | Goodput a second | `recovery_s` | The load's lateness at worst, s |
|---|---|---|---|
| A, as it was | 4,374 | 30.9 | 9.9 |
| B, as in the stall's second row | 3,397 | 31.2 | 17.5 |

A phone that is turned away dials about ten times, so 12,000 of them a second make 120,000 dials. **The drill's 22 cores cannot make so many.**
On B up to 49,000 connections a second had sent no hello a second after connecting. A node cannot tell that those are hedges, so it keeps them, and they evict dials that are waiting.
So these runs measure the drill as much as the region.

The model's load is never late. There the longer order took `recovery_s` from 16.8 to 0.1 if a refusal costs 30 µs, with a goodput of 5,000. At 50 µs goodput was under 900 under both rules, since refusals took most of the cores.

| Tried | |
|---|---|
| A scan that is dropped from a queue, after three resets, asks twice more and not five times | Modelled, goodput rose from 5,000 to 5,800. B had it and showed no gain, so it was not kept |
| Handshakes limited to 1,200 a second a node, after a burst | Modelled at 50 µs, twice the goodput but a later recovery |
| Late dials oldest first | Modelled, no difference |

The next thing to try is to evict a connection with no hello before any dial that has one.

## The market

| Seconds | Calm | `kill` | `pause` | `deaf` | `mute` |
|---|---|---|---|---|---|
| [Earlier](failing-at-full-rate.md#the-market) | 1.02 | 1.66 | 4.49 | 2.79 | 3.09 |
| A, as it was | 1.94 | 1.36 | 1.45 | 1.96 | 1.29 |
| **B, as kept** | 1.18 | **2.11** | 1.21 | 1.24 | 1.37 |

A's calm burst was that machine's first work, and its load ran 0.9 s late.

**The 4.5 s had been mended already, and never measured since.** We did not bisect. By the timers, it came from a tap's backoff growing with each hedge that a crowded node reset.
"web: a tap goes on asking through a crowd, and one reset does not slow a scan" ended that.

Ten thousand scans take 6.7 core-seconds, and refusals about one more, so the taps are spread over most of a second. Their orders and 2,000 new handshakes then take about 6 core-seconds on eight cores.
That leaves about 1.2 s as the floor. A killed node's phones all go to the next address, whose two cores need half a second for those handshakes alone.

## The peak

On B, `peak --phones --rate 6800 --for 20s` was **not held:** 2,393 of 136,000 had no answer within a trial's two seconds. The median scan stayed under 25 ms, on 8.5 to 9 of the ten cores.
No lower rate was tried, and `flood --phones --fail KIND` was not run again.
