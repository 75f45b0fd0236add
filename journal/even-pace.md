# An even pace, and a third thread

> **Since this was written:** a flood has [two spare threads, and low ones](low-threads.md), and its window widens.

**The problem.** [The first table](where-the-time-goes.md) had imports yielding for two fifths of a flood, on cores that were a third idle. Members waited all the same.

A model ran these trials on throw-away code. One long flood changed its settings every three seconds, so each row has about 20 s, on a quiet 32-core EPYC machine.
*Whole* is the p99 of a scan and a tap of the same setting, paired at random. Rows differ by a tenth in their imports for no reason but where the cancels and collections fell.

## Threads

Go looks at its sockets only when a thread runs dry, or every 10 ms, and then queues what it finds behind the phones' work. A round takes four such steps.

| Setting | Thousand imports a second | Nodes busy, % | Whole, ms | Tap's p99 | Commit's p99 |
|---|---|---|---|---|---|
| Two threads, as it was | 334 | 71 | 126 | 88 | 55 |
| Two, and a sync gives its thread up at once | 319 | 68 | 128 | 99 | 61 |
| Two, and orders leave 8 ms before their round, not 4, with those syncs | 250 | 69 | 152 | 102 | 72 |
| **Three threads** | 282 | 70 | **90** | 66 | 36 |
| Three, with those syncs | 283 | 72 | 95 | 68 | 39 |
| Three, and orders are never held | 316 | 72 | 88 | 58 | 36 |
| Three, and entries of half the size, four in the window | 301 | 72 | 87 | 58 | 40 |
| Three, and no yielding to collections | 337 | 73 | 113 | 70 | 39 |

In an earlier run at a pace of 75, two, three and four threads gave 129, 110 and 118 ms, and 323, 301 and 251 thousand.

So a crowded node has a third thread **while more than twice the trickle comes in.** It costs about a twentieth of a core, which a node at its peak or with two peers down cannot spare.
We had expected much of the syncs, which keep a thread for a tenth of the time. They needed a private function of Go's runtime, and gained nothing. The gains of the sixth and seventh rows are within the noise, so neither is kept.

## The pace

The pace rose by 60 a second in each second, and every pressed tick took an eighth off it. Some node collects garbage once a second. So it swung between about 30 and 90, and pressed the nodes at each top.

| Pace, with two threads | Thousand imports a second | Yielding, % | Whole, ms |
|---|---|---|---|
| As it was | 333 | 30 | 97 |
| Fixed at 50, and full cores do not press | 379 | 21 | 105 |
| Fixed at 75, likewise | 336 | 44 | 143 |
| Fixed at 110, likewise (another run) | 349 | 54 | 149 |

A pace above what the nodes can spare buys nothing, since they then yield for longer. With three threads, taking only a twentieth off gave 337 thousand and 107 ms, and going at half pace while pressed gave 328 and 115.

Now a collection stops imports but leaves their pace alone. Near the limit the pace creeps by 1% a tick, and the cores count as full only over 200 ms.
It creeps beyond 70 a second too. Without that, a flood's cancels took it to 226, and the imports behind them pressed the nodes for three seconds. For the same reason two bites of cancels now share an entry: one took 1.8 ms to apply, and an entry of imports 3.7.

## The block cache was empty

Pebble counts each memtable whole against its cache. A flood's memtables hold about 3 MB each, but wait for their pages to be written, and four to six of 64 MiB left nothing.
Files of ids that each overlap only the next also piled up to 43 sublevels, since they are never deep enough to be compacted, and every cursor is built for all of them.

With memtables of 16 MiB, one pooled flood missed the cache 57,000 times at a node, against 690,000. They are now 32 MiB, and 40 files in the top level start a compaction.
A pooled import cost 932 ns before and 824 after, in one run each on different machines. This [had been found once](small-savings.md#memtables-took-the-whole-block-cache), and the fix was lost.

## A wider window

| Pooled flood | Thousand imports a second | Nodes busy, % | p99, ms |
|---|---|---|---|
| Two entries, as kept | 968 | 60 | 36 |
| Four | 1,255 | 70 | 39 |
| Four, and no yielding to full cores or collections | 1,463 | 80 | 54 |

It is not kept. `TestAnUrgentProposalOvertakesAllButAWindowOfBulk` holds a payment to two bulk entries ahead of it, and even the last row would miss 20 s. Beside phones the window is full for only a tenth of the time.
