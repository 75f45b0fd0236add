# One event loop

**The problem.** A phone's payment took 1.45 ms of processor time, two thirds of it at the front, and three rounds of tuning had not moved that.
[Sockets on a beat](poller.md) had gathered the packets, but each still woke a goroutine of its own. That read one request, checked one pass and waited for one barrier.
Nothing could be shared between the requests of a beat, since no code ever saw two of them.

**The decision.** One goroutine now reads every connection, and offers a beat's requests to the API together. It replaced the poller's blocking sockets, the goroutine for each handshake,
and the parking of connections between visits. [`httpd`](../internal/httpd/doc.go) describes it.

## The trial

A model tried the design first, on throw-away code with no limits and few tests. These are its figures, from `steady --phones --scale 0.5 --node-cores 1` on a busy AMD EPYC machine.

| | ms a payment | A connection of two requests, µs |
|---|---|---|
| As it was | 1.54, 1.57, 1.49, 1.49, 1.45 | 556 to 594 |
| Go 1.27.3 | 1.46, 1.44, 1.40 | |
| A loop and joint requests, with `crypto/tls` | 1.27, 1.29, 1.23 | 434 to 458 |
| The same, with faster libraries patched in under `crypto/tls` | 1.09, 1.14 | 268 to 337 |
| The same, with [a handshake of our own](own-handshake.md) | 1.08, 1.07, 1.02, 1.11 | 223 to 286 |
| nginx 1.31.1 | | 482 to 603 |

It found no gain in a beat of 10 ms, in closing by reset, or in a second process for the front. It ran out of files in a stall, and a connection that had fetched a page never came back to its loop.

## What the loop gains by itself

All these are from a 32-core Intel Xeon virtual machine that was **heavily oversubscribed,** so that everything took nearly twice as long as in the trial. The runs alternated, and each is given.

The server alone, by `go test ./internal/httpd -bench . -benchtime 3000x` with `GOMAXPROCS=2`. The pooled requests ran 64,000 times. nginx had the same clients, key exchange and cipher, and no tickets.

| µs of processor time | A connection of two requests | A pooled request |
|---|---|---|
| As it was | 745, 938, 772 | 20, 28, 23 |
| **The loop, answered by a `Batcher`** | **574, 744, 642** | **16, 16, 20** |
| The loop, lending to the `Handler` | 698, 894, 715 | 24, 29, 30 |
| nginx 1.31.1 | 668, 662, 740 | |

So a phone's connection costs a fifth less. That is less than nginx's in two runs of three, which is too close to call a win.
**A request that goes to the `Handler` costs 1 to 7 µs more,** since its connection is lent and taken back. In a node its head is parsed twice too, for about 2 µs more.

A batch of 256 orders costs the server 141, 143 and 141 µs, where it cost 124, 121 and 124. Its body is copied once more.

Five whole nodes, by `make cost OF=Payment`, at the commits before and after the loop's. Both have the API's joint routes, which the old server gave one request at a time.

| µs a payment | Before | With the loop |
|---|---|---|
| Phones, 1,500 a second | 2,531, 2,513 | 2,343, 2,319 |
| Pooled | 375, 393 | 350, 343 |
| Batched | 146, 141 | 154, 148 |

The batched runs lost 5%. The copy explains a hundredth of that, and two other runs of the old server gave 154 and 136, so it may be noise. It was not traced.

`steady --phones --scale 0.5 --node-cores 1` took 1.74 ms a payment before, and 1.62 with the loop. Their medians were 39 and 55 ms, but the host withheld 6 and 26 core-seconds from them. It ruined a third run.
At 650 a second on four shared cores, a payment took 3.08 and 3.03 ms before, and 2.82 and 2.76 with the loop. The medians were 32 and 27 ms, and then 29 and 25.
**These runs cannot show whether a payment now takes a millisecond on a quiet machine, or whether a region holds 8,000 a second.** [Performance](../docs/performance.md) has the published figures.

An idle connection is 23 objects of the heap and 7.2 KB, where it was 31 and 7.3. A collection spends 2.5 µs on it, where it spent 2.9. That is one run each, of 4,000 connections.
Seven of the objects are ours. The rest, and nearly all the bytes, are those of `crypto/tls`, which keeps the two buffers that the hello went through. **So collections are only a little shorter.**

## The limit

In a `perf` profile of the benchmark's connection, as shares of its time:

| | % |
|---|---|
| X25519 | 26 |
| ML-KEM | 18 |
| ECDSA | 8 |
| The rest of the handshake, inside `crypto/tls` | 18 |
| The kernel: accept, reads, writes, close and polls | 13 |
| Go's scheduler, monitor and sweeper | 4 |
| Parsing two heads | 0.6 |
| Limits, the door and the turn | 2 |
| Records, the rest of `httpd`, and what was not traced | 10 |

Seven tenths are in a handshake that has no hook. To skip the peek and the age of a dial when none waits would save 0.4%, and was not done.

## Choices

| Question | Chosen | The other way |
|---|---|---|
| Where handshakes run | On greeters, one for each core at most, each in a turn. A second is woken only for a fifth dial | The trial made them on the loop, which could then wait for no turn. A connected phone must be read while every turn is taken |
| How `crypto/tls` waits | On a pooled coroutine, until the client's Finished. After that it is given one record at a time, and keeps no goroutine | Taking its secrets and sealing records ourselves would free its 7 KB. That is unaudited TLS by default |
| Unusual requests | The loop takes only a request that is whole, alone and plain, by fasthttp's parser. It lends the rest to fasthttp's server, and so never refuses or waits for one itself | The trial had a second parser, by hand |
| Routes written once | The `Handler` passes what it gets for those routes back to the `Batcher` | The trial had two copies of three routes' checks |
| Programs | Their connections come back to the loop after each request, so that their orders join the beat | They used to keep a goroutine from their eighth request |
| Deadlines | One dense array and one timer, which is set only while something is due | The old sweep ran 20 times a second for ever |
| A full node | It accepts all the same, and closes something in the same poll | The trial stopped accepting, and sat half idle behind a stall's dials |
| Other systems | Goroutines post events to the same loop. Tests run that on Linux too | The trial built only for Linux |

## What went wrong

- **A wake-up was lost.** The bell was rearmed at the start of a beat, but a later poll of that beat could swallow its ring. A connection behind HAProxy then waited for ever. It is now rearmed by the poll that hears it.
- **One read could hold the loop up.** 18 KiB can carry hundreds of requests for new TLS keys, each with a reply. That had cost only the sender's own goroutine. By the sums it would now have cost every connection 15 ms,
  so more than eight records without data in one read end the connection, and each is charged as a request is.

`check/run siege` and a small `flood --hostile` kept their promises, unchanged. In the siege the leader held 1,294 MiB at most, and the slowest payment took 1.1 s.
