# The peak

Five nodes of 2 cores with signatures, TLS and fsync, on two kinds of 32-core virtual machine: a *quiet* one that ran
nothing else, though its host did, and a *busy* one shared with other work. The same build differs by a tenth or more
from run to run on either. *Saturated* means offering more than the nodes can take, and counting what they answer. A
*trial* was stopped before the checker ran: it ranks options, and is not a published figure.

## Where the time went

At 30,000/s, one a request, the region spent 222 µs on a payment: about 75 in HTTP, 46 on its signature, 33 on
applying it five times, 25 in consensus, 18 on its tenth of a read and 11 in Pebble's flushes and compactions. That
profile was of eight seconds, and overstates whatever touches fresh memory.

## Signatures wait for company

About half of that signature time went to batches of one, because the proposer woke before the other handlers. Alone
a signature took 38 µs, in a batch of 8 to 64 about 20, and of 128 about 18.

We considered keeping one proposal in flight on each node, which adds up to a round to a lone payment, and yielding
before gathering, which can put a payment behind an import. Neither was built. Instead a proposal waits for company
only while more than 32 requests are unanswered, for a quarter as many as the excess, and no longer than that holds.
At 4,000/s a node has two or three unanswered, so nothing waits.

Saturated, quiet, `peak --rate 60000 --for 15s`: 39,775 / 50,059 / 47,650 a second before, and 52,441 / 48,255 /
51,790 after (f766373). The ranges overlap; signatures fell from 17–21% of the nodes' time to 17–18%.

## Memory, not arithmetic

Half of applying a payment was cache misses in a row: the account, its key, the sieve, two balances, two chains.
`Ledger.Expect` reads those places for a whole batch first, so that the misses overlap. With one copy of the keys
removed too, the store's `BenchmarkAged` went from 2.8–3.5 µs a payment to 1.9–2.4 (f0e01e8; busy, one run each).
We did not measure its share end to end.

The rest of the profile was flat, with misses everywhere, so we tried the whole process. Trials, saturated, quiet, 7 s:

| | Payments a second | |
|---|---|---|
| As it was | 25,519 / 48,749 / 52,267 | for the first, see [overload.md](overload.md) |
| The heap in huge pages | 54,248 / 51,447 / 57,715 | added in e17dd48, and later [removed](huge-pages.md) |
| Four rounds of the log in flight, not one | 47,996 / 44,740 / 46,833 | worse |
| `GOMAXPROCS=3` on two cores | 48,625 / 50,285 / 56,835 | no clear gain |

At 4,000/s huge pages took p99 from 6.6 ms to 5.6, and cost 74 MiB (one trial each). They do nothing where the kernel
has them always on, or off.

## Batches were held back by reads

With `--batch 256` a trial gave 55,664/s, and signatures were only 19% of it. The reads that come with the payments
had collapsed, as [overload.md](overload.md) tells. After that cure, 12 s trials on the busy machine held 130,000/s at a
p99 of 222 ms, and of 153 ms with `--hot`. Unbatched, `--hot` gave 59,718/s of 60,000 at 301 ms.

## Whole runs

All at f73cd41 but `aged`, at d154567. One run each, with a short read-back of histories. Every promise was kept.

| | Machine | |
|---|---|---|
| `peak --rate 120000 --batch 256` | quiet | held: p99 191 ms, 1,332 MiB |
| `peak --rate 55000` | quiet | **not held**: all answered, but p99 792 ms, from a backlog in the first 20 s |
| `peak --rate 50000` | busy, load 100 | **not held**: 45,780/s, the rest dropped |
| `steady --for 20s` | quiet | p50 2.0 ms, p99 8.3 ms |
| `aged` | quiet | p99 8.4 ms, restart 7.0 s, catch-up 44 s, 1,468 MiB |

Two earlier trials at 60,000/s on the busy machine had a p99 of 202 ms over 45 s, and of 432 ms over a minute. So
60,000/s is touched, and not held. `aged` needed no work. Its 20 million payments went in at 155,000/s at best and
132,000/s at the end.

## Less for each round

At 4,000/s a region used 4.7 cores, which the flood could have had. We expected needless messages. `perf` showed 61% in
the kernel, and first something that Go's own profiler cannot see: the runtime's monitor thread, which naps for 20 µs at a
time while system calls are frequent, was 12.5% of the nodes' time. Three changes were tried, one on top of another:

- **Say less.** A follower does not acknowledge an append that only tells of a commit, and the leader does not answer each
  read's heartbeats with empty appends. Alone that is worth nothing that we could measure, perhaps because cheaper rounds
  only come more often. It stayed because with rests each commit is told in a message of its own.
- **Rest.** A round of three batches or more is followed no sooner than 2 ms after it began, and reads wait to share the
  next round's packets. A lone payment never makes such a round, and bulk never waits.
- **Slack.** The kernel may end the node's sleeps a millisecond late. Only a thread can set its own slack, and Go's call
  for all threads is closed to programs with cgo, so the node sets it and executes itself again.

`drill steady --scale 0.05 --rate 4000 --for 5s` on the quiet machine, with a run at 10,000/s beside it on other cores.
Three alternating runs; cores are the five nodes' together.

| | Cores at 4,000/s | p50, ms | p99, ms | Cores at 10,000/s |
|---|---|---|---|---|
| As it was | 5.1 / 4.5 / 4.8 | 3.8 / 4.0 / 3.0 | 14.5 / 8.7 / 7.1 | 7.3 / 6.4 / 6.8 |
| Slack alone | 3.5 / 3.5 / 3.5 | 3.1 / 3.0 / 3.4 | 5.6 / 5.6 / 7.2 | 5.4 / 5.3 / 5.4 |
| Saying less alone | 4.7 / 4.8 / 4.8 | 3.2 / 3.2 / 3.1 | 7.4 / 6.0 / 5.4 | 6.7 / 6.6 / 6.6 |
| and rests | 4.2 / 4.0 / 3.9 | 3.7 / 3.4 / 3.3 | 6.5 / 8.6 / 7.7 | 6.4 / 6.1 / 6.1 |
| and slack of 0.3 ms | 3.5 / 3.5 / 3.2 | 3.4 / 3.3 / 3.2 | 5.6 / 12.4 / 5.0 | 5.3 / 5.6 / 5.1 |
| **and slack of 1 ms** | 2.9 / 2.9 / 2.8 | 3.3 / 3.3 / 3.2 | 5.6 / 7.9 / 5.2 | 4.8 / 4.7 / 4.5 |
| and rests of 3 ms | 2.6 / 2.6 / 2.4 | 4.0 / 3.9 / 3.8 | 6.3 / 6.1 / 7.0 | 4.5 / 4.3 / 4.2 |

At 10,000/s p99 was 27 to 65 ms in every row. Then whole drills, again two at a time, alternating, every promise kept. The
host disturbed the first of each "before".

| | Before | After |
|---|---|---|
| `steady --for 15s`, a follower's cores | 0.96 / 0.90 / 0.93 | 0.54 / 0.52 / 0.55 |
| p50, ms | 5.0 / 2.8 / 2.7 | 3.5 / 3.2 / 3.4 |
| p99, ms | 24.7 / 6.4 / 6.5 | 8.9 / 6.7 / 7.6 |
| Lone payments, at 100/s: p50, ms | 2.7 / 2.4 / 2.4 | 2.3 / 2.6 / 2.3 |
| p99 of only 500, ms | 4.4 / 8.1 / 4.2 | 6.6 / 14.7 / 4.0 |
| `flood --scale 0.4 --rate 4000`, drain, s | 21.0 / 14.4 / 14.7 | 12.8 / 14.6 / 12.6 |
| worst window, ms | 32.7 / 22.6 / 23.1 | 22.7 / 24.6 / 20.6 |
| Saturated, payments a second | 32,313 / 49,010 / 48,949 | 49,966 / 47,212 / 52,245 |
| `market`, slowest burst, s | 1.79 / 1.05 / 1.08 | 1.09 / 0.94 / 0.89 |
| `overload --scale 0.3 --rate 50000`, goodput | 28,496 / 35,385 / 32,423 | 32,055 / 33,429 / 38,119 |

So two fifths of the time is given back, and at 4,000/s a payment takes about half a millisecond longer, perhaps a whole one
at p99. The peak is unchanged.

## Two things that did not help

**The first seconds.** `steady`'s worst second is usually its first or second, with a p99 of 25 to 66 ms in five of the
six runs above. First touches of the sieves were a suspect, so a node now claims their 80 MiB at the start. The
first second was still 59, 7 and 25 ms, against 66, 7 and 47. We suspect the tills' connections being opened, and did not prove it.

**Profile-guided compilation**, from a profile of the peak: saturated, 45,026 / 42,135 / 41,953 a second against 27,804 /
44,464 / 41,145, on a disturbed host. It adds half a minute to a first build, and was not kept. That profile is flat: signatures
are a sixth of a node's time, and JSON, deadlines and the background read about 2 to 6% each, so we left the handler alone.

## What is left

- Saturated, the leader uses 1.9 cores and the others 1.65. Our guess is that Go polls sockets in turn, so that a
  message of consensus waits behind every member's request that is ready, and followers idle meanwhile.
- HTTP is the largest cost, and a third of it is the kernel. By the profile, a loop of our own for this one route
  might save a seventh of the whole. We did not think that worth a second HTTP server facing strangers, and later
  [found a way without one](express.md).
- A message is still handed to a goroutine for each peer, which writes it. We guess that writing it on the spot would
  save a twentieth at 4,000/s, and did not build it.
