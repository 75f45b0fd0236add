# A cheaper request

> **Since this was written:** the express has gone, and [fasthttp serves every route](connections.md).

HTTP was a third of a saturated node. At 10,000/s, a profile gave `net/http` 18% outside our handlers. Over half of that was
system calls and handshakes that any server makes. The rest was parsing, writing, deadlines, and a goroutine for each request that
watches for a hang-up.

Unless we say otherwise, figures are from a 32-core virtual machine that ran nothing else, though its host did, with two drills at a
time on 16 cores each. Every promise was kept. Cores are the five nodes' together, from `drill steady --scale 0.1 --rate R --for 10s`.
*Saturated* is `drill peak --scale 0.4 --rate 85000 --for 8s`, alone. All have `--lines 0`.

## Two ways around net/http

- **fasthttp** serves every HTTP/1.1 connection: payments natively, and the rest through its adaptor (9a0a375). It was a trial of
  speed, with no lobby, CORS or shutdown. Each would have had to be built twice, and a second parser would face strangers.
- **An express** (c1c427e) borrows a connection from `net/http` at its first plain payment, and gives it back for good at the first
  request that is anything else, or has not all arrived. It has no parser: it remembers the heads that `net/http`'s has accepted,
  byte for byte. The Go client keeps payments on connections of their own.

| In turn, three runs | Cores at 4,000/s | Cores at 10,000/s | Saturated |
|---|---|---|---|
| As it was | 3.27 / 2.91 / 2.74 | 5.08 / 4.64 / 4.36 | 42,660 / 49,337 / 51,862 |
| fasthttp | 2.79 / 2.71 / 2.47 | 4.37 / 4.32 / 3.97 | 59,265 / 54,437 / 59,692 |
| **Express** | 2.38 / 2.47 / 2.38 | 3.83 / 3.95 / 3.84 | 54,256 / 61,446 / 68,308 |

The express is no slower, needs no library, and leaves all that is unusual where it was. It has two prices. A client that mixes reads
and payments on one connection, or sends a head apart from its body, gains nothing; nor does a browser. And a till that hangs up
is noticed only when its answer is ready, five seconds later at most, or when its seat is wanted.

## Fewer handshakes in a hiccup

A pool runs dry when the node falls behind, and the client then dialled as fast as four handshakes at a time allow. Now it begins one
in 10 ms at most (9c842bc), and the rest of a backlog shares HTTP/2. The trial rested each of the four for 40 ms, which is much the same.

| In turn, three runs | p99 at 20,000/s, ms | `market`, slowest burst, s |
|---|---|---|
| Unpaced | over 1% unanswered, on a disturbed host / 72 / 73 | 1.62 / 0.90 / 0.98 |
| **Paced** | 51 / 45 / 26 | 1.05 / 1.16 / 0.95 |

## What the two are worth

We first read the table above as a sixth of a node at 10,000/s. The next comparison in turn gave 4%, and 1% at 20,000/s: the host drifts by more
than the gain. So we ran before and after at the same moment, six times, swapping their cores. Median and range:

| | Before | After |
|---|---|---|
| Cores at 4,000/s | 2.64 (2.56–2.95) | 2.49 (2.38–2.75) |
| Cores at 10,000/s | 4.38 (4.31–4.76) | 4.07 (3.86–4.24) |
| p99 there, ms | 19 (8–28) | 7 (7–10) |
| Cores at 20,000/s | 6.44 (6.30–7.03) | 5.84 (5.73–6.10) |
| p99 there, ms | 51 (35–71) | 45 (33–48) |

Each of the eighteen pairs used fewer cores after. The rest ran in turn, and the host disturbed the first "before" of the last four rows.

| | Before | After |
|---|---|---|
| Saturated, payments a second | 50,556 / 49,693 / 55,653 | 64,377 / 65,483 / 67,251 |
| `overload --scale 0.3 --rate 50000 --for 15s`, goodput | 18,222 / 36,030 / 32,262 | 33,682 / 37,396 / 35,150 |
| `market`, slowest burst, s | 1.17 / 1.07 / 0.98 | 1.13 / 0.80 / 0.90 |
| `flood --scale 0.4 --rate 4000`, drain, s | 14.8 / 11.0 / 11.1 | 13.2 / 12.1 / 12.4 |
| worst window, ms | 32 / 21 / 20 | 27 / 22 / 33 |

So a saturated region does three tenths more, and one at 10,000/s saves 7%, and its leader about 5%. For `overload` and `market` the ranges overlap.
The flood gained nothing, and was a second slower than the two undisturbed runs before; we do not know whether that is chance.

## What was not taken

**Larger proposals.** At 10,000/s nearly every payment is its own proposal, and its signature, checked alone, is a sixth of the nodes' time.
We made a proposal wait for company sooner, by four settings of the two numbers in `node.nextRequest`, never committed. Against 4.4, 4.5 and 5.3 cores,
all twelve runs used 4.1 to 4.3, and p50 went from 3.6–4.3 ms to 4.5–5.8. At 4,000/s nothing was saved. A twentieth is not worth a millisecond or two on each payment.

**A cheaper handshake.** On a busy machine, a bare server spent 0.89–1.03 ms on a handshake, and 0.74–0.87 on a resumed one. Without the
post-quantum key exchange it spent 0.57–0.83, and with an Ed25519 certificate 0.86–0.95. The first gives up the secrecy of recorded
traffic for a fifth or so of a rare cost, and browsers refuse the second.

**Reads** still go through `net/http` and huma. At one for ten payments their handlers are a seventh of a saturated node, and a third of that is checking new passes.
