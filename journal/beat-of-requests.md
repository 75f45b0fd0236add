# A beat's requests, answered together

**The problem.** A phone's payment cost 1.45 ms of processor. In a profile at half scale, HTTP and handlers took 260 µs of it, feeds 144, home screens 74 and the pass 54.
Each request had a goroutine, a context and a timer, and waited by itself for a turn, a barrier and a second. Each feed had a goroutine for as long as it lasted.
`httpd`'s event loop reads all of a beat's requests at once, so they can share that work.

A model tried this on throw-away code. With the loop and `crypto/tls`, a payment fell from 1.45 to 1.21 ms; HTTP and handlers to 116 µs with the trial's own handshake, and feeds to 77.
The trial kept a second copy of three routes' checks, and dropped most defences.

## What was built

`api.members` takes the scan, lone orders, balances and both feeds. Requests by HTTP/2, in chunks or with large bodies reach it too, as a beat of one. So there is one copy of each check.

A beat's calls are *in company*: they share a goroutine and a deadline. A step that would have to wait for a disk, a peer or a turn of the caller's own returns `errWouldWait`, having changed nothing.
The call then gets a goroutine, and runs the same function again with leave to wait. Nothing but sorting and copying is done on the loop, since even a read of memory waits for a commit's lock.

| What the trial dropped | What keeps it |
|---|---|
| Fair shares between payers | `ingress.SubmitEach` puts each order in its own payer's line, and delivers answers as they come |
| One slow order delays no other | It hands back any order for which a stage would wait. A replay or a conflict is explained apart, since that reads the disk |
| Turns at the cores | A connection's first two scans, and its feed's pass, share one urgent turn. Other new passes share a turn only with their own host's, in that host's line |
| Fair shares between readers | `schedule.DoEach` queues each read of the books in its own caller's name, and one goroutine does them as their turns come |
| Forged passes | A joint check that fails is repeated singly, so a forger adds half a check to each of at most 31 others. An order's pass is checked only if it has a receipt |
| Feeds' limits, rests and slow clients | As before. One list and one timer hold the feeds that rest. A feed that reads the books, or is past its account's first eight, goes alone |
| Heartbeats that wait for nothing | The goroutine that turns their wheel sends them |

The mechanism by which requests [offered each other their passes](pooled-rate.md#a-second-signature) is gone, since a beat does the same.

## Each change by itself

All on a shared Xeon machine with a load average of 60 to 150, so only large differences mean anything. The five nodes had two hardware threads each.

`make cost`, µs of processor for a payment, builds in turn. *Before* is the code from before the loop. *Alone* is the new code with every company cut to one call, and every feed served apart.
Both new builds have the event loop and the other changes of that hour.

| | Before | Alone | In company |
|---|---|---|---|
| Phones, 1,500 a second | 2,399, 2,599 | 2,329, 2,025 | 2,105, 2,108 |
| Pooled, 10,000 a second | 400, 367 | 374, 338 | 366, 341 |
| Batches of 256, 30,000 a second | 176, 167 | | 154, 136 |

**At those rates, sharing gains nothing that shows.** A node then has one or two phones' requests in a beat.

It shows when beats are full. `drill peak --scale 0.2 --rate 30000 --for 5s --lines 0`, in turn; the cost is the nodes' cores over the payments made. The host withheld up to 11 core-seconds of a run, and three had an election.

| | Before | Alone | In company |
|---|---|---|---|
| Paid a second | 22,290 | 29,524, 23,559 | 29,280, 27,275 |
| p99, ms | 1,912 | 271, 1,416 | 437, 593 |
| µs a payment | 274 | 192, 211 | 170, 165 |

That machine could not offer 2,500 phones a second, so **the gain for phones at full rate is not known,** nor are the peaks.

| Smaller changes, by micro-benchmark or profile | Before | After |
|---|---|---|
| `sale.PaidBy`, for a memo that names a sale under an id that does not, at each node | 18.3, 17.3, 16.1 µs; 84 allocations | 3.7, 3.6, 3.7 µs; 5 |
| Encoding and decoding one poll for digests, both ways | 30, 33, 36 µs; 2.5 kB | 1.6, 1.9, 1.6 µs; 0.4 kB |

`PaidBy` tries eight ids of the first two wallets. What is left is their SHA-256. Today's wallet names the sale in its id and skips all this, but the drill's phones draw their ids.

Polls are binary only between nodes of one build, so the form needs no level and may change freely. The regular swap stays JSON, and tells a node its peer's build.
The trial measured 627 and 629 µs a payment against 562 and 587 for this change.

Balances joined the beat because a profile of batches showed reads at an eighth of all the time, and seven reads in ten are of a balance. That was not measured by itself.

## Garbage

A phone's payment allocated 109 kB, and allocates 98. About three quarters of that is `crypto/tls`. The routes, with ingress, allocate about 17 kB in companies of four.
Of that, 8 kB are the tables of the library that checks signatures together, 3 kB a home screen's view, and 2 kB the calls. We left them.

## What was not built

- **Telling standbys of sales less often.** A till has 0.4 sales a second, so gathering them for a second would save a fifth of those writes: about 5 µs a payment, by estimate.
  Sending them only with the heartbeat would save about 20. But a till whose own link to one building has failed would then wait seconds, and no node can see that failure.
  Instead, standbys beat as screens do for 15 s after a node has gone, so that its tills can lean on them.
- **Passing by feeds that have had their 128 imports,** and judging a watch's terms only when the ledger says that they may have changed. The trial saved 11 ns a certificate by both.
  In a profile of a flood with tills, all of watching is 2.4%, and judging terms 0.8%. A mistake in the second would show lines to a revoked key.
- **A package of their own.** The routes share passes, problems, verdicts, summaries and the meaning of lines with the others. They have their own types and files.
- **Remembering payers' keys decompressed.** That is 8% of a batched payment, but the library's batch cannot take such a point without its tables.

## Where the time is now

In profiles of the five nodes, all of these routes take about a tenth of a phone's payment at 600 a second. The handshake takes a fifth, and the log's rounds most of the rest.
A batched payment is a third its signature, and nearly a quarter applying it five times.
