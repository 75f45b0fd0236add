# The checker, and the drills that feed it

> **Since this was written:** the checker was shown to [believe several lies](blind-checks.md), and has been mended.

The checker was written from the promises, the documents and the public packages, without sight of the ledger,
the store, consensus or the API's code. [docs/drills.md](../docs/drills.md) lists what it demands.

Every figure here is from one 32-core machine that was busy with other work, at the load average given.

## How to judge linearizability at this size

Porcupine searches, and its search is exponential in the calls that overlap. On market day ten thousand overlap on
one account. A check for each account would also miss a payee who sees a payment that its payer then does not. These
were reasons on paper: plain Porcupine was never run.

The API makes the search unnecessary. Histories say which step preceded which, and reads say which line they saw.
Placing each step as early as those facts allow finds an order for the whole network if there is one, in linear
time. Porcupine remains as a second opinion on each account, told each posting's line and fed 256 lines at a time.

| Record | Time to check | |
|---|---|---|
| `steady`: 265,000 calls, 775,000 lines | 1.2 s | load 30 |
| `storm`: 457,000 calls, 911,000 lines | 1.8 s | load 74, 16 cores |
| `overload`: 4.5 million calls | 4.2 s | load 19 |
| 20 million made-up payments, no histories | 37 s, 12 GiB | load 86, 16 cores |

Reading back costs far more than checking: 23 s for `steady`. So whole histories have a budget of four million
lines, and the other accounts are held to their exact final balance and number of lines. In those, two errors that
cancel exactly, within one account, would pass.

The Go client drops a feed's line that is out of turn and asks again, which would hide a gap. The drill reads feeds raw.

## Can it fail?

Its tests doctor a good record in some sixty ways. For a fault in real nodes, a one-off storm vouched falsely for the
old disk in the confined three (seed 231040686606). They elected a leader and lost exactly the one payment that the
fault had staged. The checker broke P1, P5, P9, P10 and history. The supply still balanced: a sum alone sees nothing.
The same run showed that a node which knows its disk to be empty or old refuses to be vouched for.

## The storms

None of these found a wrong answer from the product. (Runs marked a618f51 and c4b8c83 were of those changes just
before they were rebased.) They found four faults in the drill, and one in the client.

| Seed | Size | Commit | Load | Faults | Result |
|---|---|---|---|---|---|
| 883161136365 | 0.1, 20 s | 65c0b48 | 36 | 35 | passed |
| 102300269866, 105310568255 | 0.1 | fc5fd07 | up to 190 | 168, 162 | passed |
| 181271930756, 20162760188 | full | fc5fd07 | 190 | 32, 28 | passed, starved |
| 627477094653 | full | fc5fd07 | 190 | 28 | P6 broken: see 1 |
| 513131766304 | 0.2, 20 s | a618f51 | 190 | 26 | allowances broken: see 2 |
| 846389555176 | full | e29314d, ac623a5 | 23, 200 | | never ended, twice: see 3 |
| 884581819051 | full | f025c9d | 74 | 148 | passed |
| 744462870791 | full | f025c9d | 200 | 59 | P6 broken: see 4 |
| 846389555176, the drill held to two threads | full | c4b8c83 | 80 | 125 | passed; 8,777 payments unanswered |
| 744462870791 | full | c4b8c83 | 124 | 136 | passed |

1. The checker said that a region had answered nothing in an eight-second split. The record showed some 1,900
   payments decided within it: only those also *sent* within it had been counted. It now goes by the receipt too.
2. A story granted an allowance right behind loading its purse, expected 20, and saw 40 before anything was spent.
   Control records travel first, so the empty purse had rightly asked for a top-up. The story now waits for the purse.
3. With exactly 32 cores the drill pinned fifteen nodes and left itself two, where it uses nearly four. After a
   fault, 22,000 calls were waiting in the Go client, each waking every 40 ms. That starved the proxies that carry
   the nodes' heartbeats, so the region stayed down and the calls stayed waiting. The drill no longer pins so tightly,
   and a call that has waited a second wakes less often. That alone was the wrong guess: held to two threads, it
   collapsed again.
4. All three regions, two of them not cut off, decided nothing for the same seven seconds, while the drill ran 11 to
   19 s late. It was 3 again: the drill's backlog had cut every wire. A storm now keeps 1,000 calls in each region's
   client and queues the rest, and drops what it is over 100 ms late to start. No limit of the checker changed.

The proxies still share a process with the load. Giving them their own would be the better cure.

## Offering load

The Go client was the first limit on `peak`. Trials passed at 48,000 a second, and at 144,000 the drill fell 12 s
behind, using 15 cores, a third of that to scan the stacks of waiting calls. Against a server that does nothing
(load 70, so only processor time means anything):

| Sender | Offered | The drill's processor time, for each payment offered |
|---|---|---|
| Go client | 30,000/s | 146 µs |
| Plain connections | 30,000/s | 53 µs |
| Plain connections | 150,000/s | 31 µs |

So `peak` and `overload` use plain connections, and the other scenarios use the client, as members would. By that
cost 150,000 a second needs five cores. It has not been shown: on the busy machine that run reached 49,000.
