# Where a member's wait goes

**[Taken out](unreleased-work.md) before a release:** the pauses, the pacer's new constants, the timed collections, and the scan's giving up of its turn.

> **Since this was written:** see [the tail](tail.md).

**The problem.** In `flood --phones` a member waited 197 to 232 ms at p99 in the worst window, and should wait 100. Nobody had broken that down.
**The aim was missed, and the gain is not confirmed.** A trial build had 144 ms in one short run. What was kept had [277 ms in its one run at full size](#at-full-size).

A throw-away build logged each stage's time on every node, and switched between variants every four seconds within one flood. So each variant has only
15 to 20 s of one run, and inherits the queues of the one before. The machine had 32 cores and ran nothing else. **Nothing here was run three times, or in turn with the old code.**

## The breakdown

*Before* is `--days 18`, with five variants of the old code in turn, none of which helped, and with Go's tracer on one node for 12 s. *After* is `--days 14` on another machine, with four of the new.
*Before* was the first run on its machine and *After* the second, which flatters it: a first run pays more for touching memory.
A node's stage counts as in a collection during that node's own, and a phone's during any node's.

| ms, median / p99 | Before | In a collection | After | In a collection |
|---|---|---|---|---|
| Scan | 13 / 115 | 17 / 196 | 14 / 56 | 25 / 171 |
| Its handshake, at the node | 6 / 517 | 70 / 5,135 | 6 / 40 | 22 / 407 |
| Its handler, which waits for the ledger's lock | 0.1 / 10 | 0.3 / 72 | 0.2 / 9 | 0.2 / 10 |
| Tap | 29 / 85 | 38 / 173 | 27 / 58 | 36 / 95 |
| Its order, from handler to outcome | 25 / 78 | 56 / 182 | 22 / 51 | 33 / 78 |
| A round, from append to commit | 5 / 19 | 12 / 40 | 5 / 16 | 8 / 24 |
| A write to the log and the witness | 1.1 / 8 | 1.0 / 24 | 1.0 / 6 | 0.9 / 5 |
| Applying an entry of imports | 4 / 13 | 6 / 43 | 4 / 9 | 4 / 31 |
| **Scan to receipt** | 47 / 175 | 54 / 241 | 42 / 97 | 57 / 201 |

| | Before | After |
|---|---|---|
| p99 in the worst window, and in the whole flood, ms | 242, 197 | 144, 115 |
| Tills' worst window, ms | 152 | 67 |
| Drain, s for each day of the split | 5.5 | 4.2 |

**We had believed that the nodes had time to spare.** They had 1.3 cores busy in floods of a fifth of the size. At full rate and membership they have 1.55 to 1.7, and the leader up to 1.8. Three things made the tail.

- **Handshakes absorb every shortage.** They go after payments, and are a quarter of the work. So a node that lacks 25 ms of processor delays them by 60. Those dials are then passed over, and their phones hedge at 100 ms.
- **A collection nearly stopped a node,** for 185 ms in every 6.5 s. In the trace, goroutines that allocated did 1,037 ms of the marking, in stretches of 11 ms, and Go's own workers 170. We take it that Go begins too late.
- **The pacer answered after the fact.** It smooths over 150 ms, and learns of a dial's wait only when that is over. So imports ran through each burst, and were cut when it had gone.
  It allowed 47 entries a second and 43 were applied, with bulk always queued. The [gap between 125 and 56](fewer-entries.md) was not seen at this size.

## What was kept

The gains by themselves are from a run in which each was switched off in turn, at 85 entries a second. That run was on a disturbed host, held an election, and had a worst window of 2,455 ms.
With all on, its scan's p99 outside collections was 73 ms, and its tap's 70.

| Change | By itself | Price |
|---|---|---|
| Any message can ask for a pause in imports, once dials have queued for 12 ms | Without it, 170 and 113 ms. At 6 ms nothing more was gained | Imports pause for two fifths of the time |
| The pacer keeps 4% idle and not 12%, gives all away at a wait of 50 ms and not 25, and counts no dial's wait beyond 60 | Not measured alone. With the pauses it applies 58 entries a second | The run above counted only 20 ms, which would leave imports running in overload. The figure for handshakes' waits in the metrics is capped too |
| Collections begin at 85% of the room | Not measured alone. A sleeping goroutine's p99 lateness in one fell from 35 ms to 13, or to 23 with `runtime.GC`, which also sweeps for 100 ms | A third more collections |
| The nodes collect together, in a pause | Without it, the scan's p99 was 1,471 ms, but the run's worst seconds fell there | The [lulls](lulls.md) are back, in the two hints that level 1 has for them |
| A scan gives up its turn before it waits for the ledger | Not measured alone | |

## What failed

| The median / p99 outside collections, ms | Scan | Tap | Cores |
|---|---|---|---|
| The old code, at a fixed 75 entries a second, with scans that take no lock | 14 / 85 | 32 / 72 | 1.59 |
| Three threads | 15 / 115 | 32 / 80 | 1.68 |
| Six | 19 / 172 | 28 / 95 | 1.79 |
| The leader rests 8 ms | 20 / 176 | 42 / 93 | 1.74 |
| Imports only in the beat's rounds, 12 ms apart | 16 / 113 | 40 / 73 | 1.69 |
| Sockets polled every millisecond | 11 / 116 | 35 / 73 | 1.72 |

Whatever spends processor to save a wait loses it again in the queue. With the pauses, polling every 2 ms saved 3 ms of the median and rests of 12 ms about 2, and neither was kept.

*After* also had orders never wait for [the beat](beat.md) during a flood. Without that the scan and the tap each had a p99 of 65 ms, against 73 and 70, so it was dropped.

Collapsing the heap into huge pages, one at a time, took 1 ms at the median and up to 47 on a busy machine. It showed no gain in processor time there.

## At full size

What was kept ran once, first on a fresh machine, with the logging, and with the trial below for half of the time. Its worst window was **277 ms**, the tills' 129, and the drain **124 s**, in 1,493 MiB.
The median was 53 ms and the p99 179. That is no better than *Before*, which was a first run too. The leader had 1.74 cores busy, and the longest backlogs of handshakes.

It differs from *After* in being a first run, in counting a dial's wait up to 60 ms and not 20, and in letting orders wait for the beat. We do not know which of those matters.

| p99, ms | Scan | In a collection | Tap | In a collection |
|---|---|---|---|---|
| As kept | 94 | 368 | 80 | 170 |
| Imports pause 40 ms before a collection, and screens' heartbeats wait for its end | 78 | 200 | 76 | 129 |

That is the next thing to build. It was left out because the wait needs a bound that keeps the heartbeat which `/live` promises.

## What is left

A collection takes 200 ms in every five seconds, and most leave a backlog of handshakes. Goroutines that allocate now do 23 ms of its marking, and Go's workers 103.
A node makes some 150 MB of garbage a second, much of it inside `crypto/tls`, and holds 280 MB. The leader takes as many phones and as much cargo as any other node, though it has a tenth more to do.
The node that feeds the backup makes 35 MB a second more, since it copies each entry four times.
