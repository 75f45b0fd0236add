# The worst ten seconds of a whole flood

**[Taken out](unreleased-work.md) before a release:** all that this entry kept, but for a base's one frame.

**The problem.** Short floods with phones gave 81 to 100 ms in the worst window, and whole ones 181 and 277. Nobody had traced a whole one.

**The main cause was the backup.** Its follower takes a new base after each 256 MiB of log, which is half a minute into a flood. Short runs ended before that.
The second was garbage collection, with the store's background work going on beside it.

**What was kept had 86 ms and a drain of 69 s, in the one run of it that finished.** Trial builds had 75 to 81 ms in three runs and 118 in a fourth. The target of 100 is in reach, but not shown to hold in every run.

Every run here is one whole `drill flood --phones --lines 0`, with a fresh seed, on a 32-core machine that ran nothing else. All that finished kept every promise, and left nobody unanswered.
Each machine had 42 GiB of its memory touched beforehand. The runs of 181 and 277 ms had a short flood for that. No traced run was so bad, so we may not have seen all that happened in those.

## The trace

A throw-away build logged each node's stages, collections, flushes, compactions, page faults and bases, and we laid the slow payments beside those.

| Machine, run | Build | Worst window, ms | p99 | Median | Tills' worst | Drain, s | Scan's p99 in a collection |
|---|---|---|---|---|---|---|---|
| A, 1 | As it was | 141 | 98 | 36 | 61 | 96 | 122 |
| A, 2 | The same, profiled. It had one election | 110 | 82 | 32 | 59 | 76 | 113 |
| A, 3 | The leader rests 12 ms, not 20 | 120 | 86 | 30 | 59 | 77 | 116 |
| B, 1 | The first five changes below | 81 | 71 | 34 | 55 | 80 | 48 |
| B, 2 | Those, and the pause for sweeping | 77 | 70 | 34 | 57 | 76 | 34 |
| B, 3 | Those five, and the shorter rest amid bulk | 75 | 65 | 29 | 47 | 78 | 57 |
| B, 4 | As B 1, profiled | **118** | 84 | 36 | 83 | 82 | 73 |

The host withheld 6 core-seconds from A and 30 from B. In B 4's worst half second it withheld 70 ms from one node during a collection. Six seconds later a write to the log took 123 ms.
Both fell within the base, which the follower writes to the nodes' own disk, so we cannot rule that out as a cause.

- **A base filled one node's cores for six seconds.** It reads, checks and encrypts every volume that has closed since the last, as fast as it can, and took no turns.
  In A 1 that node had 1.9 cores busy, and over 300 handshakes in each half second waited more than 40 ms, while the other nodes had none that did. Pausing imports could not free enough.
- **That is also why [one node collected alone](tail.md#what-is-left),** at least here. The base was copied into a new frame for each write, which more than doubled the node's garbage.
- **Collections had 6% of the time, and 42 to 59% of the slow requests.** In 150 ms a node has 300 of processor. Phones take about 160 and marking 95.
  Flushes, compactions, hashing for a seal and page faults then took the rest, and imports came back while Go was still sweeping.
- The drill's own two collections had no part in it. We did not trace the second drive apart from the first.

## The changes

| Change | By itself | Price |
|---|---|---|
| Among phones, a backup rests 4 ms after each 256 KiB | With the other four, its node's handshakes had a p99 of 23 to 33 ms, like the others', and not 50 to 220 | A base takes 20 s, not 6. A first backup of 100 GiB needs half an hour if phones crowd in throughout |
| A base passes through one frame | 5.2% of all garbage in the profiled 20 s, which was a fifth of that node's | None |
| A brake holds flushes, compactions, merges, hashing and backups during a collection, or once dials have queued for 24 ms | Not measured alone | That work may lose a fifth of its time. Flushes that are falling behind are never held |
| Views of accounts share a cursor until the next commit | Making cursors fell from 11% of garbage to 3.4%. A node makes 120 MB a second, not 133. No gain in processor time showed | A spare cursor keeps Pebble's old files until that commit |
| Cached rows lie in slabs | They were 17% of the heap's objects. But marking still took 85 to 92 ms, against 87 to 94, so **this gain is not shown** | 3 MB more, and at worst twice the cache's size |
| Imports stay paused for 60 ms after marking | B 2 against B 1: a payment's p99 in a collection was 64 ms, not 77. One run each | A hundredth of the import's time |
| The leader rests 12 ms while bulk is queued | B 3 against B 1: the tap's median was 17 ms, not 23, and its p99 43, not 52. A 3 gained 2 to 5 ms of the median. One run each | 108 rounds a second, not 76. That did not show in the processor time or the drain |

The rest stays at 20 ms without a flood, where rounds would grow by two thirds, and whenever a node is over 90% busy. B 3 lacked that last condition.

## Old and new in turn

These are on a third machine, without the trace. Its host disturbed all three, so **they do not measure the gain**. There was no time for more.

| Commit | Worst window, ms | p99 | Median | Tills' worst | Drain, s | Core-seconds withheld |
|---|---|---|---|---|---|---|
| New, 185ec13d | Stopped after 220 s, with no verdict | | | | | 1,497 |
| Old, f47b6f7b | The same | | | | | 353 |
| New, with seed 626093967325 | 86 | 64 | 28 | 55 | 69 | 143 |

The last took 1.90 ms of processor for a payment and 1,410 MiB, with no election. Its two worst seconds came 6 and 10 s into the load.
So the gain rests on comparing machines A and B, and the first five changes were never timed apart.

## What failed, or was not built

- **The shorter rest alone** (A 3) left the worst window where it was. It had been our best lead.
- **A quicker close of a volume.** That stops Apply for 25 to 45 ms in every five seconds, and now has 27 to 33% of the payments over 85 ms, which are one in 500 to 1,000.
  Writing the balances' varints without branches took 15, 19 and 17 ms, against 15, 11 and 18 in turn, on a busy machine. A cure must move the 300,000 balances out of the commit.
- **Holding heartbeats during a collection** would free 16 ms of its 300. It would break the second that `/live` promises, and is no longer needed.
- **Touching the heap beforehand.** Page faults gather just before and in collections, some 8,000 a second, when the heap is at its largest. Most are in the flood's first 15 s, while it grows.

## A millisecond for a phone

`steady --phones` takes about 1.4 ms of processor for a payment, and should take 1.0. **That is still missed, and nothing here lowers it.**
This is A 2's profile without the imports. Its feeds and first screens carry imports too, so those rows are a little high.

| µs for a payment, in five nodes | | Tried |
|---|---|---|
| The handshake: X25519 120, ML-KEM 105, the signature 40, its reads and writes 65, and the rest of `crypto/tls` | 425 | [Other libraries, and a build with a profile](phone-cost.md#what-failed) |
| Checking the pass and the order | 90 | [Batches, and a pass that repeats](phone-cost.md#one-signature-check) |
| The kernel's writes of answers and to feeds | 155 | [Fewer heartbeats](phone-cost.md#what-failed) break a promise |
| Accepting, polling and closing | 65 | [Our own poller](poller.md). A beat of 5 ms saves 45 in all, and adds 5 ms to a wait |
| Consensus, with its messages and syncs, and applying five times | 170 | [Group commit](beat.md) |
| Go's scheduler and collector | 55 | [Lighter connections](tail.md#less-to-collect) |
| **So far** | **960** | |
| First screens | 85 | |
| Parsing, routing, limits and JSON for the requests | 225 | [No huma on the hot routes](phone-cost.md#what-each-change-gained) |
| Gathering the feeds' lines | 50 | |
| All | 1,320 | |

So the target leaves 40 µs for all three requests' own code, which takes 360, in no function larger than 30. It needs a cheaper handshake than Go's, or [TLS ended elsewhere](phone-cost.md#proxies).
