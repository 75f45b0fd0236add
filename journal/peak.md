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

## What is left

- Saturated, the leader uses 1.9 cores and the others 1.65. Our guess is that Go polls sockets in turn, so that a
  message of consensus waits behind every member's request that is ready, and followers idle meanwhile.
- HTTP is the largest cost, and a third of it is the kernel. By the profile, a loop of our own for this one route
  might save a seventh of the whole. We did not think that worth a second HTTP server facing strangers.
- At 4,000/s a follower uses 0.8 of a core, mostly on the system calls of small rounds. Rounds grow with the load, so
  this does not limit the peak, and fewer rounds would slow a lone payment. We left it.
