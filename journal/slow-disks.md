# A flood on slow disks

With every disk capped at 100 MiB/s, the flood's worst window was 60 to 76 ms on five machines, against 31 to 39 without the cap.
We suspected slices in the log, write amplification, the pacing window and the store's flushes, and had measured none.

A figure is a flood's **drain in seconds / worst window's p99 in milliseconds**. Every run passed the checker, which compared 50,000 lines of history.
The five machines of two cores were slower than those that showed the miss, and their flood left the disks more time: at 100 MiB/s the first run, traced, gave
54 / 46. So we also capped them at 60 MiB/s, which is about as much less as they were slower.

## Where payments waited

A build that we did not commit noted the start and length of each write to the log, each flush and each compaction.

In a whole flood a node wrote 270 MB of log, 240 MB of zeros for its new segments, 980 MB in flushes and 210 MB in compactions. That is 33 MB/s, so the disk had time
to spare. But it came in bursts: a flush of some 24 MB was made in 130 to 270 ms, and every sync of the log queued behind it. At 60 MiB/s, on two of the nodes:

| A write to the log, beside | p99, ms | Time in writes of over 15 ms, of 18 s |
|---|---|---|
| nothing | 4.4 and 2.1 | 0.1 and 0 s |
| the zeroing of a segment | 13 and 1.7 | 0 and 0 |
| a compaction | 81 and 88 | 0.7 and 0.8 |
| a flush | 83 and 90 | 1.1 and 2.3 |

[Scattering the flushes](scale.md#five-disks-flushed-at-once) had been enough for `steady`. In a flood each node flushes or compacts for some 30% of the time, and
three often do at once.

## The cures

One run each at three tenths of full size, at 60 MiB/s. Leaders differed between the runs, and so did the drain. Only the last was committed.

| Tables are written | |
|---|---|
| as fast as Pebble makes them | 19 / 91 |
| 256 KiB at a time, waiting for the device and then resting as long again | 15 / 49 |
| at a fixed 35 MB/s | 15 / 39 |
| **half as fast again as lately, and at 24 MiB/s at least** | 20 / 42 |
| the same, and handed to the device every 128 KiB in place of 512 | 21 / 49 |

Resting learns that the disk is full only by filling it: syncs beside a flush still had a p99 of 36 and 47 ms. A fixed rate suits one flood on one
machine, and would hold back a quicker one. So the pace follows the need (`store/trickle.go`, a348c01). It knows nothing of the disk, and takes a few
seconds to rise, so it is suspended once more than half of the flushes that Apply tolerates are unfinished. A snapshot's tables are not paced.

At full size, alternating:

| | Before, 8018991 | With the trickle |
|---|---|---|
| Five machines, 100 MiB/s | 64 / 57, 58 / 50, 61 / 46 | 55 / 38, 47 / 34, 47 / 35 |
| Five machines, 60 MiB/s | 70 / 116, 55 / 105, 64 / 96 | 58 / 53, 55 / 46, 52 / 47 |
| One machine, busy with other work, no cap | 36 / 26, 30 / 21, 34 / 26 | 32 / 24, 33 / 22, 33 / 35 |

The 35 comes from one gap of 81 ms, whose cause we did not find. The five nodes shared their disk with each other and with the other work.

What else it might have cost, one run each, as p99 / worst window in milliseconds:

| | Before | With the trickle |
|---|---|---|
| `peak --batch 256 --rate 50000 --for 30s`, five machines, no cap | 47 / 49 | 51 / 56 |
| `steady --for 60s`, one busy machine | 6.5 / 9.2 | 5.4 / 6.0 |
| `peak --rate 55000`, the same | 149 / 172 | 258 / 287 |
| and again, for 40 s | 919 / 940 | 199 / 220 |

Those four peaks say little: the drill itself sent 51, 166, 825 and 105 ms late at p99, which leaves 92 to 98 ms in each.

## Two slow followers

`flood --slow 2` had given worst windows of 45, 51 and 39 ms, two floods at a time on one disk. We suspected the client: while a node is shunned its
delay fades, so it comes back looking quicker than the nodes that did the work. Timing each order by its node showed that to be real and mostly small. On one machine,
stalling nodes kept one or two orders in a thousand waiting for over 50 ms.

We tried having a node that comes back start with a delay of 150 ms. At half size, with the trickle, alternating:

| | As it is | Eased back in |
|---|---|---|
| Worst window's p99, ms | 22, 21, 22, 23 | 30, 22, 23, 24 |
| p99.9 | 100, 66, 91, 95 | 43, 29, 35, 54 |

It halves the p99.9, but the p99 was worse in every pair, so it was not committed. On five machines one run each gave 48 and 35 ms, with different nodes slowed.
Raising the delay to the fourth power, in place of squaring it, gave 124 ms in its one run: over 500 orders went to one stalling node.
These runs did not show the 39 to 51 ms, so we do not know what caused it.

## What is left

- The cap is a virtual machine's, which lets a few MiB pass at once. No real cheap SSD was tried, nor the quicker machines that first showed the miss.
- A compaction that lasts for many seconds speeds up until it fills the disk, as it did before. Nothing was measured on a large, old store.
- A disk needs about half as much again as the tables' mean rate, and the log's on top. At 60 MiB/s one run in three missed the 50 ms.
