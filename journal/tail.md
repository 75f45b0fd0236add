# The tail of a member's wait

**[Taken out](unreleased-work.md) before a release:** all that this entry kept, but for the backup feed's fewer copies.

> **Since this was written:** see [the worst ten seconds of a whole flood](worst-window.md).

**The problem.** In `flood --phones` a member waited about 220 ms at p99 in the worst window, and should wait 100. [Earlier work](member-wait.md) blamed garbage collections.
But p99 was nearly 100 ms between collections too, so both had to shrink.

**A trial build had 81 ms in one short flood. That does not show the target met:** nothing here ran at full length, three times, or exactly as it was kept.

## The runs

Each is one `flood --phones --days N --lines 0` at full rate and membership, with a throw-away build that logged each stage. The two machines had 32 cores and ran nothing else.
All that finished kept every promise, and left nobody unanswered. The target's 90 s are 4.3 for each day.

| Machine, run | Build | Days | Worst window, ms | Median | Tills' worst | Drain, s a day | Marking by Go's workers, ms |
|---|---|---|---|---|---|---|---|
| A, 1 | As it was, profiled | 7 | 345 | 50 | 185 | 5.1 | 90 |
| A, 2 | Feeds without goroutines, and the backup's copies; four variants in turn | 16 | 125 | 42 | 68 | 3.9 | 83 to 88 |
| B, 1 | As B 2, without pauses or joint collections | 5 | Stopped after 115 s, not drained | | | | |
| B, 2 | And lighter idle connections, and spare flows | 6 | 99.7 | 41 | 59 | 3.6 | 72 |
| B, 3 | And eleven trials, switched at random | 17 | 120 | 35 | 60 | 3.5 | 70 |
| B, 4 | And the seven marked † below | 9 | **81** | 27 | 47 | 3.3 | 68 |

**The first two rows cannot be compared.** A machine's first run pays its host for every page that it touches, and the store's flushes took nearly twice as long there.
Machine B also had other changes that made the flood cheaper and more even. Its host withheld 1,167 core-seconds, and we cannot tell in which runs.
So B 1 does not prove that the pauses are needed. They stay, since it gives no reason to remove them, and a collection's notice below works only through them.

## Less to collect

A node holds 11,000 connections, and about two thirds of its heap's objects are theirs. These figures are from a busy machine.

| Change | By itself |
|---|---|
| An idle feed has no goroutine. A till has three feeds, so a node had some 3,600 | A collection among 4,000 feeds took 21 ms of processor, not 30. One run each |
| An idle connection keeps no context, channel or shutdown hook | 30 objects, not 41. `BenchmarkCollectingAmongIdleConnections`, in turn: 24, 23 and 26 ms, against 39, 28 and 33. Each visit now makes a context |
| The backup's feed encrypts straight into its frame | Two copies of an entry, not five. By the profile the two that it showed were 18 MB a second of that node's 183 |
| The scheduler keeps 16 spare flows, not one | Eight new senders make no allocation, not 43. That was 1.2% of all garbage |

**A phone costs no less for them.** `make cost OF=Payment/phone` gave 1,757, 1,839, 1,724, 2,447 and 2,020 µs before, and in turn 2,060, 1,948, 1,869, 2,536 and 1,901 after.
So four pairs of five were worse, on a machine whose noise is as large. In the floods above, a payment took 1.87 to 2.04 ms, imports included.

## Eleven trials in one flood

In B 3 a hash of the time switched each trial on or off for each half second, on all nodes alike. A least-squares fit over some 110 such spans gave each its own effect, outside collections.
That takes one run where alternating would take sixty. But a span inherits the queues of the one before, and the fit assumes that effects add.

| ms | Scan, mean | Its p98 | Tap, mean | Its p98 | Cores | |
|---|---|---|---|---|---|---|
| With none | 17.7 | 42.7 | 28.6 | 52.2 | 1.58 | |
| *Standard error* | *0.4* | *2.8* | *0.6* | *2.0* | *0.016* | |
| † 15% of the cores kept idle, not 4% | −2.3 | −3.9 | −2.8 | −5.9 | −0.087 | **Kept**, only among phones, so that the Go client's flood is no slower |
| † Sockets polled every 3 ms, not 5 | −3.1 | −5.3 | −2.0 | −2.9 | +0.036 | **Kept.** That adds about 45 µs to a payment, whose cost misses its target already |
| † 30 ms of notice before a collection | −0.9 | −6.5 | −0.9 | −4.6 | +0.026 | **Kept** |
| † Yield before preparing or applying bulk | +0.5 | +0.6 | −1.6 | −0.6 | 0 | **Kept** |
| † The leader rests 12 ms, not 20 | −0.4 | −0.4 | −2.8 | −3.5 | +0.008 | Not kept. More rounds cost most when the cores are full, and that was not measured. It is the next thing to try |
| † Poll the network before bulk too | +0.1 | −3.9 | −0.5 | −0.8 | +0.024 | Within the noise |
| † The leader sends before it syncs | +0.1 | −0.8 | −0.8 | −0.2 | +0.020 | The same |
| Yield before screening cargo | −0.4 | −0.2 | −0.3 | −2.2 | −0.021 | The same |
| Yield between heartbeats, and between closings | −0.3 | +0.9 | −0.4 | −0.9 | −0.012 | The same |
| Orders never gather | −0.2 | +2.7 | −1.3 | +0.3 | −0.015 | No gain in the tail |
| The poller yields after each socket | +2.2 | +13.3 | +1.9 | +6.3 | +0.021 | **A loss** |

**Headroom cost the import nothing that we could see.** Its spans applied a quarter fewer entries, but B 4 drained fastest of all. The pacer had allowed twice the rate that was applied, and pauses took the rest back.

**Notice** lets the imports that are in the log be applied before marking begins. The five collections with it left 1, 9, 25, 76 and 107 slow scans and taps, and the five without 0, 6, 149, 160 and 246.

## Wrong guesses

- Go's tracer showed consensus's goroutines waiting over 2 ms for a thread some 260 times a second. We blamed each beat's phones, and expected most from putting those last. That was the only loss.
- We expected huge pages to speed marking. Collapsing the heap changed 30 ms to 28, and 21 to 27.
- Holding heartbeats back during a collection was not built. They carry imports, and `/live` promises those within a second.

## What is left

A collection still lasts 140 ms in every six seconds, and has half of the slow requests. The worst half second of both B 3 and B 4 came when one node collected alone. We did not find why it did.

A millisecond for a phone is out of reach this way. In A 1 the handshake took 520 µs of each payment, nearly all inside `crypto/tls` and the kernel. Writes to feeds took 110, and the two signatures 85.
