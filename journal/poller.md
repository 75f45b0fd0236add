# Sockets on a beat

> **Since this was written:** [one event loop](event-loop.md) has replaced the sockets that goroutines waited on. The beat remains.

**The problem.** A phone's payment took 1.6 to 1.8 ms of the five nodes' processor time, and the aim was 1.0. [Earlier work](phone-cost.md) had trimmed the handlers, and could not see the kernel.
`perf` showed that it had two fifths of the time. Switching threads and waking them were the two largest lines of the whole profile.
A node at 800 phones a second hears some 7,000 packets a second, nearly each alone. Each woke a thread, which woke another, and all found their caches cold.

**The aim was missed.** As it stands, `steady --phones --for 35s` took **1.20 ms** a payment, with a median wait of 33 ms and 70 ms in the worst window. The old program was not run in turn with it for so long. It had taken 1.56 in another run.

All figures are from a 32-core AMD EPYC virtual machine that ran nothing else, with two cores a node and `--lines 0`. **Each is one run unless a row has several.**
Its speed moves by a tenth from run to run, so the row for X25519, which nothing here changes, is given as a yardstick.

## What each change gained

`steady --phones --for 16s`, with `perf record -e cpu-clock -g` on the nodes for six of those seconds. Each column adds to the one before it.

| µs a payment | Before | Our own sockets | A beat of 4 ms | No spare threads | As it stands |
|---|---|---|---|---|---|
| X25519 | 147 | 156 | 144 | 129 | 152, 137 |
| The rest of the handshake | 404 | 389 | 336 | 298 | 465, 315 |
| Accepting, polling and closing | 70 | 111 | 80 | 69 | 90, 72 |
| HTTP and handlers | 327 | 309 | 251 | 214 | 283, 226 |
| Pass and order's signature | 100 | 108 | 97 | 87 | 96, 76 |
| Feeds | 195 | 189 | 165 | 145 | 141, 114 |
| Home screens | 82 | 84 | 68 | 58 | 92, 63 |
| Consensus and the store | 169 | 178 | 168 | 150 | 185, 128 |
| Go's scheduler and monitor | 154 | 142 | 100 | 64 | 58, 60 |
| Collecting garbage, and other | 70 | 81 | 66 | 63 | 68, 64 |
| **All** | 1,717 | 1,748 | 1,472 | 1,274 | 1,630, 1,254 |
| Of that, first touches of memory | 153 | 47 | 31 | 34 | 218, 50 |
| The drill's figure, ms | 1.77 | 1.72 | 1.48 | 1.31 | 1.61, 1.28 |

The last column has two runs, from another machine of the same kind, and the second was built with a profile. **The first run on a fresh machine pays far more for touching memory.** That flatters every
column beside "Before" by about 100 µs, and spoils the first run of the last. Quiet feeds, longer rests and joint checks came together, so only their own rows speak for them, and their sum is within the noise.

| Change | What it does | Its price |
|---|---|---|
| Our own sockets (`httpd/poller`) | A parked connection has no goroutine, and no socket a timer. No read or accept is made that is sure to fail. A feed hears its client hang up | 500 lines, for Linux alone. **By itself it gained nothing, and may have lost.** It is what makes a beat possible |
| The beat | While over 100 clients a second connect, sockets are polled every 5 ms | The median wait went from 23 ms to 25 at 4 ms. At 8 ms it was 34, and a payment took 1.40 ms against 1.48 |
| No spare threads in a crowd | Four threads on two cores took turns every 200 µs. With three a payment took 1.49 ms, as with four | A sync holds one of two threads until Go's monitor takes it back, in a millisecond or two. **Not tried on a slow disk** |
| Quiet feeds | The pages ask for a heartbeat only after a silent second. By the sums that is 2.4 writes to feeds for each payment, where there were 4.2 | A page notices a silent node after 3.5 s, and not 2.5. Three seconds between beats would have spared only a quarter of a write more |
| Longest rests from half load | The leader's [rest](beat.md) shrank with the load, so consensus spent what was saved | Up to 5 ms more for the median payment, at middling loads |
| A beat's passes checked together | One takes 36 µs, each of four 29, and each of 32 takes 24. At 8,000 a second the row was 32 µs | Only scans take part. A stranger's other reads would be checked in payers' turns |

The beat is kept by a timer that Go's poller watches, and not by a sleep. A sleeper is woken even while other goroutines are waiting to run, so under overload phones would have got ahead of consensus's sockets.
Go is woken by every descriptor that it has been given, whether or not anything waits. So it is given ours only while there is no crowd.

## Spare threads and lulls

[Spare threads](flood-speed.md#the-tail-was-the-scheduler) were added for the pooled flood, and it keeps them. [Lulls](lulls.md) were added because a collection filled those threads with marking. They are gone, with the node's own collector.
The garbage itself hardly fell: 54 KB of a phone's 95 are made inside `crypto/tls`.

| `flood --phones --days 2` | Worst window, ms | Tills' | Drain, s | MiB |
|---|---|---|---|---|
| Spare threads and lulls | 164 | 73 | 12.3 | 1,191 |
| Spare threads, no lulls | 147 | 60 | 11.2 | 1,429 |
| **Neither** | 122 | 72 | 9.9 | 1,361 |

Those floods are too short to hold more than a collection or two. A later one of `--days 7`, with neither and with other changes to the pacing of imports, drained in 36.9 s at 1,448 MiB, and
**its worst window was 248 ms.** It was not run with lulls, so they may yet be missed. They left in "node: drop the spare threads in a crowd, and the lulls", and `GOMAXPROCS=4` gives a node its spare threads back.
On four shared cores, `check/run siege` kept every payment within 0.7 s.

| `steady --phones --scale 0.2 --rate 8000 --for 11s` | Median, ms | p99 | ms a payment |
|---|---|---|---|
| Spare threads | 482 | 10,429 | 1.81 |
| **None** | 87 | 4,405 | 1.28 |

Neither held that rate. The host withheld 10 core-seconds from the first and 3 from the second.

## What failed, or was not built

| | |
|---|---|
| Go 1.27.3 | Its `crypto/tls` has no hook either. A server's half of a handshake took 199 µs at best in 25 runs, and 198 with Go 1.26.8 |
| Building with a profile | The same benchmark took 198 µs. The drill's run above is 1,254 µs, which by the yardstick is at most 5% better, and within the noise. It was not kept |
| One signature check, not two | A scan needs its pass before there is an order, and the order needs its own signature. The two rows are a fourteenth of a payment, and to drop one the code must [carry the name](phone-cost.md#one-signature-check) |
| The certificate and tickets | Nothing was left. The chain is one certificate, signed with P-256, which is the cheapest that browsers take. The flight is one write, and there are no tickets |
| Huge pages | First touches of the heap are 30 to 50 µs of these short runs. They were [tried before](huge-pages.md) |

## The limit

In the run of 1,254 µs the handshake is 452, nearly all inside `crypto/tls` and the kernel. The two signatures are 76. A write to a socket on loopback takes 20 to 30 µs, which includes waking its reader, and a payment
makes about six. That leaves some 550 µs, in which no line is above 65. A millisecond needs half of that gone, or a faster key exchange, or a [proxy](phone-cost.md#proxies).

**Four cores a node were not shown.** A phone costs the drill a millisecond too, so 15,000 a second need more than the twelve cores that it has left of 32. At 11,000 it fell behind, and the run says nothing of the nodes.
By the sums a node would then need more than its 16,384 connections, so that limit now grows with the cores. The machines here allow a process 20,000 files, so that too is untried.
