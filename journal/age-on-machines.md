# Old regions and long splits, on separate machines

**Three costs grew with age, and are cured: compaction, the hashing for seals, and the follower's bases.** A blackout after 100 million payments costs 5 s, and 200 regions credited within 5 s in the one run that had room.
**Only a new region's flood kept a member's wait under 300 ms. An old region's and one of ninety days answered everybody, and missed it.** Forty regions were not run. A model made these runs, once each. The reports are in [scale/](scale).

## The questions

These were written before any run. One machine's disk holds neither five old ledgers nor five that have taken in ninety days.

1. After a split of ninety days, is the wait still under 300 ms, and the drain within 4.5 times that of 21 days on the same machines?
2. After 50 million payments or more, on cold caches, what is slower than in a new region on the same machines?
3. Does that old region answer everybody with two nodes down? With two cores a node, and with four?
4. How long does a blackout cost after 100 million payments, on disks of 100 MiB/s and 4,000 operations?

These were written after the first runs, and before the rest. One machine is full with a thousand idle nodes.

5. Do 200 regions credit within 10 s at p99, now that a new leader reopens its links at once?
6. Does one region's share of the network, 4,000 phones a second, run on time? Only if so: do 40 regions take 60,000, with none over 4,000?

## The machines

They are virtual, on shared hosts, and talk through a tunnel with a round trip of 2 ms, as [before](whole-network.md#the-machines). Each node had a machine, and two cores of it that took no interrupts, unless a row says four.
Marks were synced, a follower had its own machine, and six or eleven more played 4,000 phones a second.

**In nearly every flood some node's host withheld a tenth to a half of its time.** Which one changed within minutes, so a probe beforehand did not help. It grew with the number of our own machines.
Phones alone took 1.1 to 1.4 of a node's two cores. So such a node is always pressed, and imports stay at their trickle: one was pressed for 97 s of 100, and the leader yielded for 96.
Waits and drains here therefore mostly measure the worst host. Profiles still show what grows, and five nodes that apply one log can each try another setting.

## What grew

The old region had 70 million payments, half of them sales: 11 GB of history, 1.3 GB of ids and 1.4 GB of rows. Both regions' page caches were emptied as the drives came.

| Percent of a core, at dfc6c509 | New | Old | Old, now |
|---|---|---|---|
| Compaction | Under 1 at the start | 4 at the start, and 15 over 72 s of a quicker flood | 3 |
| Hashing for a seal | None seen | 9, from the first close on | None in a flood. 6 in a trickle, and 1 to 2 while pressed |
| The follower's bases | Seconds each | Two in one flood, of 97 and 55 s | None in two floods, and one at the end of a third |
| Seeking sales | 2.7 | 5.1 | The same |
| Seeking ids | 0.2 | 1.5 | The same |
| Home screens | 8.6 | 3.8 | The same |

Our first guess was cold history. That was wrong: with screenfuls, an old region's home screens are the cheaper.

### Compaction

Sales and cancels have scattered keys, so each flush overlaps the whole of Pebble's first level, and every eighth rewrites it. Pebble lets that level reach 64 MiB, which a young region's rows never do.
The nodes of one region ran with different limits, at 32c17963. Figures are core-seconds of compaction.

| The first level, MiB | 64 | 16 | 8 | **4** | 2 |
|---|---|---|---|---|---|
| An old region's flood with phones, in 72 s | 10.9, 11.3 | 6.4 | 2.7 | **2.1** | |
| Ninety days' imports alone, in 144 s | 32.9 | 17.6 | 11.0 | **8.7** | 9.1 |
| 90,000 payments a second, in 110 s | 15.2, 17.6 | | 15.8 | **16.4, 16.4** | |

Applying and seeking cost the same in each column. Floods have since come to flush a quarter as often, which takes some of this gain. On that code, `go test ./internal/store -run - -bench FloodAmongSales -benchtime 1x`
took 556 and 640 ns for an import with 64 MiB, and **506 and 457** with 4, side by side on two cores.

**It has a price, once.** A store that grew under the old limit reshapes its levels at its first flushes. One of 35 million sales wrote 240 MB more. Our first benchmarks had such a store, and showed a loss of 12 to 42%.

### Seals

A seal needs a hash of all rows, which goes at 14 MB a second, and is thrown away if the next volume closes first. The old rule held it back only if the last volume had filled within 15 s.
So the first close of every flood began one, and in a slow flood every close did, though an old region's takes 100 s.

| | |
|---|---|
| **Go on only while the next volume, at its pace so far, leaves time to finish** | Chosen, in 8170051c. It replaces the old rule. No hashing showed in 72 s of any node's profiles |
| **Rest sixteen times as long while pressed** | Added in 1502cee4, since a trickle closes no volume, and the hashing then took 6 to 10% of a core. With two nodes down it now takes 1 to 2% |
| Stand still while pressed | A region that is always pressed could never archive |
| Never give up every 32nd volume's hash | It bounds how far seals lag, but pins the rows for hours in the tenth year. Not built |
| Leave sales out of the hash | It changes the seal and the audit. Not built |

So an old region seals only in lulls, as it always did in effect. The design's "every 32nd" was true only of a young one.

### Bases

A base brings all rows, and was due after 256 MiB of log however many those were. It now waits until the log is about as long as the state, or for a day as before (3f90ab2c).
Bases then cost no more than the log, at any age. The price is that a restore may replay so much log: at 70 million payments, 1.5 GB in place of 256 MiB. Its gain in a member's wait was not measured.

## The floods

| With phones | Commit | Unanswered | Median, ms | Worst window | Drain, s |
|---|---|---|---|---|---|
| New, on cold caches | dfc6c509 | **2** | 115 | **12.4 s** | 301, the last 13 without phones |
| 70 million, on other machines | dfc6c509 | 0 | 102 | **1.2 s** | 327 |
| The same, with the first cure for seals, and levels as above | 32c17963 | 0 | 86 | **2.6 s** | 148, the last 10 without phones |
| New, on cold caches | 879eda15 | **178** | 93 | **25.7 s** | 367 |
| 50 million, with one node minutes behind from the fill | 879eda15 | 0 | 89 | **744 ms** | 341, the last 70 without phones |
| New and warm, on the same machines as that | 879eda15 | 0 | 67 | 228 ms | 169 |
| Ninety days, warm, on the machines of the 178 | 879eda15 | 0 | 79 | **1.8 s** | 969, the last 50 without phones |

The load was on time in all of these, and the supply exact. Those with somebody unanswered broke the promise about reads. The third's shorter drain is mostly a quieter host.
A second old region's first flood was stopped after 80 s, when one node had lost half of its time to our own load's machines.

**So an old region is not shown to be within a fifth of a new one.** The only pair on the same machines is spoilt by the node that was behind, which held imports to their trickle. Apart from one spike, its seconds had a p99 of about 190 to 280 ms.

**Ninety days missed too, and not only for the hosts.** Its p99 was 246 ms, and 78 of [its 927 seconds](scale/ninety-days-seconds.csv) passed 300. All but two of those over 600 ms lie between the 620th and the 793rd, when the two worst hosts had gone quiet.
The scrubs had begun by then, and three of the flood's nine bases fell there, since a trickle does not put a base off. We did not trace it, and those are the suspects. The phones saw only three fifths of the drive come in.
Profiles at the 20th, 390th and 690th seconds show no growth in applying or compacting.

**To empty a new region's caches was our mistake,** since the drill does not. It shows that a region too young for screenfuls is the worse after a power cut. Both such runs jammed in their first 15 s.
In the second, the slow node held all 16,384 of its connections, with 4,078 dials waiting. That was not traced further.

| Imports alone | Commit | 21 days, s | 90 days, s | Ratio, of which 4.29 is the size |
|---|---|---|---|---|
| Before | dfc6c509 | 36.3 | 180 | **4.96** |
| With levels of 2 to 64 MiB, as above | 32c17963 | | 164 | **4.51** |

With phones a node held at most 1.6 GiB, after ninety days and in old age alike.

We also tried one machine of 32 cores, whose nodes were to share their identical volumes for want of disk. A node rightly stops when its files are replaced, so that gave nothing.

## An old region with two down

The leader and a follower fell silent for a minute, 14 s into the flood, and lost their page caches. They kept their unsynced writes. The region had 70 million payments, the code was 2c3aa151 with 1502cee4, and phones paid for 130 s.

| | [Two cores a node](scale/old-two-down-3.json) | [Four](scale/old-two-down-4.json) |
|---|---|---|
| Unanswered | **27,050** of 487,672 | 0 |
| Worst ten seconds | **Never answered** | **589 ms** |
| Broken promises; `supply_difference` | **Reads**, and so P9; 0 | None; 0 |
| The load's lag at p99 | **729 ms: starved** | 3 ms |
| Cores that the three used | 1.5 to 1.8 | 1.8 to 2.2 |
| Cores that their hosts withheld, of six | 0.3 to 0.9 | 0.4 to 0.5 |

**Two cores are too few here.** The three want about two each, and get less. Handshakes were 44% of their time, and all that age adds under a tenth. That run shared its hosts with 200 regions, and its load fell behind, so it gives no figure.

With four, [the seconds](scale/old-two-down-4-seconds.csv) had a p99 of 75 to 200 ms before the cut, 360 to 640 in the ten after it, and then 220 to 320 until the return, which cost nothing.
Those ten seconds were not traced. The nodes had cores to spare, and 2,000 tills had to find another node.

## A blackout

[`aged --payments 100000000`](scale/aged-capped.json) ran at dfc6c509, with disks capped at 100 MiB/s and 4,000 operations throughout, and kept every promise. **`blackout_s` was 5.1,** where it [had been 39](cold-start.md). The nodes were ready 4.1 s after their start.
They lost their page caches, and kept their unsynced writes. It had no phones, and so no table of sales.

`fill_ratio` was 0.83. An emptied node voted after 42 s and was whole after 789, with a worst window of 302 ms meanwhile. `restart_s` means nothing: our script started that node too soon, and we started it again 100 s later.

## Two hundred regions

| | [25 machines of four cores](scale/regions-200-3.json), 422524a9 | [25 of eight](scale/regions-200-4.json), f2713c56 |
|---|---|---|
| Median, p90 and `credit_p99_s` | 2.2, 4.5 and **17.0 s** | 2.0, 2.9 and 4.8 s |
| Credits over 10 s | 123 of 3,775 | 0 of 3,656 |
| Changes of leader under load, and the capital's | Over 400; 1 | 4; 0 |
| `settle_s` | **Over the drill's 300,** which broke P9 | 109 |
| `supply_difference` | 0 | 0 |
| The load's lag at p99 | 1 ms | **306 ms: starved,** with 1.9% late |

The capital had a machine of eight more. The first run's machines were too full. The drill then dropped its credits when it failed to settle, so they were worked out from its record, and it no longer does.
Its largest thin region [collapsed after the split](bugs/a-full-thin-terminal-hung-up-on-its-own-calls.md).

**The second meets the target, but by the drills' rule it does not count.** A credit is timed from when its payment was due, so the load's lateness only adds to it. It says nothing about a capital that changes leader.
A third run settled in 106 s, and we ended its machines by mistake before its check.

## Forty regions

`network --capped` is a new mix, in which [no region](scale/regions-capped.txt) passes 4,000 a second. The harder one is unchanged. **Neither was run with phones.**

One region's share did run on time, in every flood above but one. But the whole needs some 1,200 cores, and both starved loads here came when we held only 300: the hosts then withheld up to two fifths of a load machine's time.
And one region alone, with no fault, was over 300 ms in most runs. A third void run would have said nothing new. It needs hosts that nobody shares.

## What still grows

- **The table of sales.** Seeking them costs twice what it does in a new region, on the path of every commit. [The cure](age-at-full-size.md#what-still-grows) is still a change of format.
- **A node that has fallen behind is slow to return.** One ended a fill of 80,000 a second over five minutes behind, and made up 45,000 a second in an idle region. It keeps a flood at its trickle meanwhile.
