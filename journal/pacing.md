# Pacing imports

> **Since this was written:** the window is fixed, and imports also keep to [what every node can spare](lulls.md).

Imports and payments share one log, so a payment waits for whatever slices are ahead of it. The leader lets only a window of
slices be unapplied. Two things had to be chosen: whom it waits for, and how wide the window is.

Unless a line says otherwise, a figure is a flood's **drain in seconds / worst window's p99 in milliseconds**, at an eighth of
full size beside 4,000 payments a second (`drill flood --scale 0.125 --rate 4000`), on five virtual machines of two cores. Four
such regions ran side by side. Their hosts were noisy, and the same build could take twice as long a minute later, so compare
only along a row. Every run with a figure passed the checker. [scale-runs.md](scale-runs.md#one-region-on-five-machines)
has the result at full size.

## The flood that crawled

Every node answers its clients from its own apply. So the first design waited for the slowest follower that was less than
half a second behind. Then a flood on five machines, two of which lost half of their time to their hosts, took in under a
fifth in three minutes. We blamed the pacing, raised the window's floor from one to two (906abea), and did not look again.

To find out, we stopped two followers for about 100 ms in every 200, which is now `drill flood --slow 2`. Machines that had
drained in 9 and 11 s took 24, 30 and 24, and with a window of one, 42. That is over five minutes at full size, with half of it
spent on the first fifth. A follower that stalls is never half a second behind, since everything waits for it; and two that stall
at different moments leave only a quarter of the time. Changing nothing but whom the leader waits for brought another region from 42 s to 12.
So the pacing can make such a crawl by itself. The machines of the first one are gone, and [huge pages](huge-pages.md) may have added to it.

We also found what nobody had complained of. The slow followers were in the p99, with no flood at all.

## Whom to wait for

All the candidates are in 5388d8a, and the losers left in 6f0d830. One run each:

| Two followers are | The slowest | A majority | and a laggard says busy | and the client remembers delay | **squared** |
|---|---|---|---|---|---|
| stopped for 100 ms at a time | 42 / 157 | 12 / 186 | 20 / 165 | 13 / 135 | 10 / 70 |
| stopped for 20 ms at a time | 23 / 67 | 17 / 73 | 9 / 62 | 9 / 64 | 9 / 56 |
| beside six busy loops | 24 / 91 | 19 / 68 | 20 / 72 | 12 / 37 | 13 / 43 |
| stopped for 100 ms, on one machine, at a quarter size | 28 / 128 | 12 / 162 | 11 / 39 | | 12 / 30 |

**A majority alone buys drain with p99**, since the slow nodes' clients wait behind all that those have yet to apply.

**So a laggard says busy at once** (`consensus/flow/lag.go`). The test needs no clock: it holds more unapplied slices than the
window can. That cannot be true of a majority while one leader lasts, so the quickest three go on answering. The client leaves such a node until
it is ready again, cargo goes elsewhere too, and with nothing else to do the node catches up.

**A node that is stopped can say nothing**, so the client must notice (`client/delay.go`). It chose the node that owed least, and
a stalling node owes nothing each time it wakes. Now it multiplies by the square of the longest that the node has lately kept an
order waiting. Without the square, 150 ms counts for no more than a healthy node that owes five answers. With no flood and two followers stalling,
the p99 of `steady` fell from 130 ms to 27, and on one machine from 74 to 8.

We did not build a laggard that answers from the leader's result. Results would have to be encoded and sent, reads would
still wait, and a node that is stopped cannot pass on an answer either.

Before and after, alternating:

| | The slowest sets the pace | 6f0d830 |
|---|---|---|
| One follower stalls for 100 ms | 15 / 120, 14 / 114, 12 / 100 | 9 / 38, 10 / 41, 8 / 33 |
| Two do | 24 / 163, 30 / 142, 24 / 144 | 11 / 55, 10 / 99, 9 / 41 |
| Two stall for 200 ms | 31 / 191 | 10 / 40 |
| One follower's disk does 20 MiB/s and 300 operations | 30 / 99, 31 / 99, 29 / 99 | 10 / 41, 10 / 41, 8 / 42 |
| The leader stalls for 20 ms | | 17 / 63 |

## How wide

The window grows while a slice, from its append until a majority has applied it, takes under two rounds and an allowance.
Otherwise it shrinks fast. It stays between two and eight.

A majority is quicker than the slowest node, so the old allowance of 12 ms opened the window wider: on one healthy machine the
worst window went from 21 ms to 32. It became 6, and [then 1](#the-allowance-again), after this trial of eight runs each with no node slowed:

| | Median | Worst of each |
|---|---|---|
| The slowest, 12 ms | 11.2 / 47 | 18 / 80 |
| A majority, 12 ms | 9.4 / 48 | 16 / 135 |
| A majority, 5 ms | 9.1 / 40 | 14 / 53 |

### Fixed or adaptive

The two were first compared in single runs on one busy machine (0706d56; the fixed one left in 74a9660). At a quarter size a window of two gave
9.1 / 32, one of six 5.7 / 46, and the adaptive one 8.2 / 27. Here they are again, from 5388d8a, three alternating runs each:

| | Fixed, 2 | Fixed, 6 | Adaptive, by the quickest round |
|---|---|---|---|
| Healthy | 8 / 39, 12 / 46, 9 / 42 | 7 / 58, 8 / 59, 6 / 52 | 9 / 39, 7 / 36, 12 / 46 |
| 10,000 payments a second | 10 / 57, 14 / 52, 9 / 41 | 7 / 61, 7 / 63, 6 / 71 | 9 / 41, 16 / 58, 8 / 41 |
| All disks at 100 MiB/s and 4,000 operations | 10 / 61, 9 / 49, 9 / 45 | 9 / 54, 13 / 99, 6 / 69 | 17 / 62, 8 / 45, 9 / 53 |
| All at 50 MiB/s and 600 | 14 / 96, 12 / 101, 14 / 97 | 9 / 103, 9 / 114, 9 / 109 | 15 / 117, 17 / 95, 13 / 96 |
| Each node sends 3 ms late | 17 / 54, 18 / 61, 19 / 62 | 12 / 87, 9 / 72, 7 / 62 | 14 / 56, 15 / 47, one cut short |

Six buys drain with p99. And **the adaptive window was hardly better than a fixed two**, which we had not expected. It allowed for
two of the *quickest* recent rounds, and we take it that on real networks the usual round is so much slower that the window seldom left its
floor. So it now allows for a running mean of the rounds (4234328), which is also less code:

| | By the quickest round | **By the usual round** |
|---|---|---|
| Healthy | 7 / 35, 12 / 42, 10 / 37 | 10 / 42, 10 / 46, 6 / 36 |
| 10,000 payments a second | 12 / 46, 14 / 52, 15 / 52 | 16 / 50, 9 / 48, 14 / 49 |
| All disks at 50 MiB/s and 600 | 16 / 108, 16 / 118, 15 / 100 | 15 / 103, 10 / 101, one cut short |
| Each node sends 3 ms late | 17 / 57, 19 / 59, 21 / 61 | 10 / 50, 15 / 59, 12 / 44 |

The two runs that were cut short had drained, in 21 and 29 s, but ran out of their time on the machines before they were checked.

We kept the adaptive window. Where rounds are slow it drains in two thirds of the time at no cost in p99. Where the
processors are the limit it stays narrow, and these runs cannot tell it from a fixed two.

On one machine, busy with other work, at a quarter size, one run each: the old pacing gave 10 / 27 and the new 6 / 22.

### The allowance again

On a machine with quick rounds, allowing for the usual round turned out to feed on itself: a wider window makes rounds slower, which
allows a wider window. Drain improved and the p99 grew worse than before any of this. At full size, two floods at a time on one 32-core
machine whose host was busy in the first round and quiet in the last:

| Allowance | Three runs |
|---|---|
| b3fa14a: the slowest node, the quickest round, 12 ms | 56 / 31, 43 / 28, 36 / 31 |
| 6 ms | 29 / 34, 29 / 34, 24 / 33 |
| 3 ms | 38 / 33, 29 / 31, 26 / 28 |
| −1 ms | 35 / 28, 34 / 25, 30 / 20 |

Neither number may be bought with the other, so it is now 1 ms (d4dc010), which alone on a quiet machine gave 25 / 21, 23 / 21 and 25 / 20. The
window then opens only where a round is much slower than apply, as on a slow disk. The runs above on slow disks and slow networks, and those on
five machines in scale-runs.md, all had an allowance of 6 and **were not repeated with 1**; the gain with 3 ms of delay may have shrunk.

## What is left

- A slow **leader** slows a flood and shows in the p99. It has since learned to [hand over](slow-leaders.md).
- A stalling node still holds the few orders that are sent to find out whether it is well, so it shows in the p99.9.
- Only a client that sends many orders learns which node stalls. A wallet moves on when it is told busy, or gets no answer.
- A laggard may need time after the rest have finished: up to 14 s at full size, which the drain includes.
- While two nodes lag, the other three carry all the payments. If one of those fails, imports wait until a laggard has caught up.
