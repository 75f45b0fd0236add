# What bounds the peaks

**[Taken out](unreleased-work.md) before a release:** the hashing of ids together, and the fetching of their filters.

**The problem.** `peak --batch 256` paid 81,000 to 91,000 a second against a target of 170,000, and lone payments 53,000 against 60,000. We did not know whether the drill, one serial stage or all the processor time was the limit.
**It is the processor time, and both targets are still missed.**

All runs are `peak --scale 0.3 --for 8s`, once each, on a 32-core machine that ran nothing else. Each node had two cores. The rates offered were beyond the peak, so these are what was paid, and none was held.

## The limit

In batches, the nodes used about 1.8 cores each. The drill used four of its 22, and was at most 9 ms late at p99. Applying, which is the only serial stage, took under half of a core.

| Share of five nodes' profiles | In batches, 120,000 offered | Lone, 60,000 offered |
|---|---|---|
| The order's signature | 30% | 17% |
| Parsing and applying it five times, with ids | 25% | 13% |
| Its tenth of a read: the pass, the view and the route | 17% | 8% |
| Sockets, TLS, HTTP, handlers and admission | 14% | 52% |
| Raft, digests and flushes | 12% | 7% |
| Paid a second | 89,847 | 55,469 |

A batched payment costs 80 to 90 µs, and 170,000 a second would leave it 55. Its signature and its five applications alone are 45 of those. So that rate needs a cheaper signature, and reads and Raft for almost nothing.

## Signatures in eight lanes

The library checks a batch one point at a time. We wrote the batch equation for AVX-512 IFMA, with a signature in each of eight lanes: three routines in assembly, and the curve in Go.
Tests held it to the library on every odd encoding and every point of small order. It is the commit `charter: verify a batch's signatures eight at a time with AVX-512`.

| µs for a signature, on a busy machine, in a batch of | 2 | 4 | 8 | 16 | 128 |
|---|---|---|---|---|---|
| The library, where a lone one takes 26 | 34 | 24 | 22 | 20 | 16 |
| Lanes | 27 | 14 | 8.4 | 6.3 | 5.4 |

| Paid a second | In batches | Lone |
|---|---|---|
| Before this entry. It was a fresh machine's first run, which is slower | 72,831 | |
| As kept, while being profiled | 89,847 | 55,469 |
| With profile-guided compilation, and not profiled | 98,541 | |
| With the lanes, and not profiled | 106,776 | 56,860 |

**The lanes were taken out.** A slip in curve arithmetic of our own would accept a forgery, and nobody has audited it. They gain a tenth to a fifth in batches and reach neither target.
A well-kept library with such lanes would be worth taking. The tests stayed, and now hold the library's batches to its lone checks.

## What was kept

A replica hashed each id twice, one at a time. It now hashes a run's ids together and once, and fetches their filters ahead.
In `store.BenchmarkAged -payments 2000000`, with old and new at the same moment on a busy machine, a payment took 4.7 and 4.8 µs, and now takes 4.4 and 4.4. That is about 2% of a batched payment.

## What was not

- Batches of 256 signatures in place of 128: 13.2 to 15.2 µs each, against 13.8 to 18.2.
- Checking two or three signatures singly, since the library's batch is dearer for so few. It would save under 1% of a phone's payment, and nothing at a peak.
