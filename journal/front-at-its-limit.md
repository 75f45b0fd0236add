# The front at full size, and what stands in the way

**The problem.** Nobody had shown 8,000 phones a second, or run the pooled and batched peaks on [the event loop](event-loop.md). A payment by phone took 1.10 to 1.13 ms, and should take 1.0.

**The outcome.** Phones hold 8,000 a second, and pooled clients held 60,000 once. **Batches miss 100,000, and a payment still takes more than a millisecond.** At every peak the nodes run out of processor.

## The drill came first

Its phones drew their ids, where the wallet's name the sale. So no ledger looked a sale up or remembered it. With true ids that was 3% of a payment, which every earlier figure leaves out.
[The store now seeks those rows beforehand](age-at-full-size.md), for 1.5%.

## Every run

All are at full size, with the defaults and `--lines 0`, on 32-core AMD EPYC virtual machines. They lasted 25 or 30 s and not a minute, and **did not alternate with older code.**
*Early* is the code with the true ids alone. *Late* has the changes below, and all else of that day. † means that the host withheld over 20 core-seconds. The checker passed each.

| | Code | Paid a second | Median, p99, ms | ms a payment | Cores a node |
|---|---|---|---|---|---|
| `steady --phones` | Late | 3,988 | 35, 66 | **1.19** | 0.84 |
| `peak --phones --rate 8000` | Early | 7,970 | 45, 115 | 0.97 | 1.36 |
| | Late | 7,931 | 61, 209 | 1.12 | 1.57 |
| | Late | 7,937 | 48, 140 | 1.02 | 1.43 |
| `--rate 9000` | Early, built with a profile† | 4,734 | Collapsed | 1.91 | 1.57 |
| | Late | 8,912 | 60, 230 | 1.02 | 1.57 |
| `peak --rate 60000` | Early† | 53,348 | Not held | | 1.71 |
| | Late | 59,884 | 47, 103 | | 1.67 |
| `peak --batch 256 --rate 100000` | Early† | 62,996 | Not held | | 1.62 |
| | Late | 96,404 | **Not held:** 2.5% unanswered | | 1.71 |

The phones' cores are means over the ramps too. In the middle of the first run at 8,000 they were 1.56. The load took 8 to 9 cores, and was under 4 ms late at p99, so it was left as it is.
The late batches failed in their first twelve seconds, and eleven of the other thirteen had a p99 under 300 ms. We suppose that the readers' passes were then known.

`bench/nginx.sh` gave nginx 1.31.1 593, 601 and 615 µs for a connection of two requests, and our server **498, 511 and 490.** Under heavy steal† it gave 677, 603 and 715 against 547, 630 and 620.

## Where a phone's payment goes

A profile of the five nodes in `steady --phones`, before the true ids. It sums to 1.0 ms. The shares at 8,000 a second are nearly the same.

| | µs | The least, with `crypto/tls` |
|---|---|---|
| X25519, ML-KEM and ECDSA | 148, 121, 46 | The same |
| The rest of the handshake, without its write | 98 | The same |
| The kernel, mostly six writes to clients | 229 | 150, by estimate: no standbys or heartbeats |
| The pass's signature and the order's | 58 | 50 |
| Applying it five times | 54 | 25, as in a batch |
| Home screens, routes, feeds, consensus and Go's runtime | 246 | 60, by estimate |
| **All** | **1,000** | **700** |

So ten cores could serve 14,000 a second at most, and we are within a factor of 1.6. **0.6 ms cannot be had with this `crypto/tls`.** Go's scheduler is under 3%, and collections 1%.
Rounds already rest for the longest pause at these rates, and barriers already ride with them. Tickets are off, the key is P-256, and a flight is one write.
Cores are not independent: OpenSSL's X25519 ran 24,950 times a second alone, and 17,356 with every other core busy.

## Each change by itself

None is large enough for a drill to show.

| | How it was measured | Gain |
|---|---|---|
| A proposal's 256 signatures are checked at once, not 128 | `BenchmarkSignatureBatch`, the least of 150 runs: 21.3 against 18.2 µs. The smaller ran first. Counting additions gives 6% | 2 to 4% of a batched payment. A forgery can now waste a batch twice as large |
| A batch's slots are fetched ahead | `Slots.Of` in two profiles of batches: 2.7% and 2.2% | Half a percent |
| A standby sends no heartbeat within ten seconds of a line | By arithmetic only: 0.35 writes a payment at 4,000 a second | 0.8% |
| The feeder's goroutine is kept | Its stack's growth, in one profile | 0.3% |

[Renewing screenfuls](age-at-full-size.md) came in the same hour, and was 3.2% of a smaller drill's profile. With the true ids, that may be why *late* is dearer than the 1.10 to 1.13 from before.

## What lost, or must wait

To compare builds, one region ran several at once, a build to a node. The host withheld 62 and 24 core-seconds from those two runs.

| | µs for X25519 and ML-KEM, on Intel | A node's cores | |
|---|---|---|---|
| Go 1.26.8 | 131, 96 | 1.00 and 1.03; 1.10 | |
| Go 1.27.3 | 128, 93 | | No gain |
| **Go 1.28rc1** | **106, 61** | 0.94; 1.09 as the leader | About 7%. It is no release, and Pebble's maps do not build with it unless forced. **Take it when both are ready** |
| Built with a profile | 123, 86 | 1.08 as the leader; 1.07 and 1.08 | 2 to 3%, and none for a bare connection. A first build takes five more minutes of processor |

- **One cursor for all of an entry's rows** took two fifths off a sale's look-up. Seeking before the lock replaced it.
- **Payers' keys kept decompressed** would save 7% of a batch at best, for 50 MB and a batch equation of our own. It pays only because the drill's members pay every three seconds. Not built.
- **Small spending by slot,** in place of a map, might save 1.5% of a batch. Saved budgets would need slots too, so it was dropped.
- **Standbys still hear of every sale,** for 3%. Otherwise a till waits seconds when its own link fails.

## Programs' payments

| % of the nodes' time, overlapping | Signatures | Applying | Reads | The kernel | Compaction |
|---|---|---|---|---|---|
| Pooled, 139 µs at 60,000 a second | 19 | 21 | 11 | 19 | 3 |
| Batched, 89 µs at 96,000 | 23 | 27 | 17 | 11 | 3 |

Batches need about a tenth less. The likeliest place is the reads: each new pass is checked alone, and an account's summary takes six seeks.

**The question for a borrowed machine** was at what rate these two give way, and whether the nodes are then busy or waiting. Its host withheld 41 and 132 core-seconds from the last holds, so it gave no rate:
pooled held 48,551 and not 53,946, and batches did not hold 80,700. Overloaded, the nodes used 1.6 to 1.8 of their two cores. The shares above are from there.

**Pooled at 30,000 a second had once missed its p99 with the nodes half idle.** We saw that again on the shared machine. In a like run the two idlest nodes' threads waited for a core three seconds in each second,
behind other programs. So those nodes were starved and not idle, and we suppose the same of the first.
