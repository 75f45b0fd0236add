# Where a flood's load falls, and its garbage

**[Taken out](unreleased-work.md) before a release:** all that this entry kept, but for the backup feed's fewer copies and two small savings of garbage.

**The problem.** `flood --phones` drained in 86 to 90 s, against a target of 90 and then 60. The pooled flood took 25.9 s with a worst window of 37 ms, against 20 s and 25 ms.
Three rounds had left [a flat profile](fewer-entries.md#where-a-certificates-time-goes). **A certificate's processor time is still not halved.** We cut its garbage, and changed when and on which node the work is done.
The pooled flood's worst window fell. **A gain beside phones is not shown**, and the full size was not run.

*Quiet* is a 32-core machine that ran nothing else, with two cores for each node. *Busy* is four cores of a loaded one, for all five nodes and the load.

## The roofline

*Busy*, `flood --phones --days 4 --rate 50`, with all 300,000 accounts and 5,000 tills. These are shares of the five nodes' profiles.

| | Share | What bounds it |
|---|---|---|
| Deciding and posting | 21% | Over a quarter is waiting for a payee's balance and chain, and a tenth is SHA-256 of pages |
| Raft | 16% | Two syncs a round at each node, and TLS |
| Pebble: seeks, inserts, flushes and compactions | 10% | Two scans and a few reads for each slice, and a row for each refusal and each 64 postings |
| Tills | 9% | Half is the kernel's writes, most of which a heartbeat would make anyway |
| Opening and screening, on one node | 8% | A second verification |
| Verifying | 7% | Two fifths is SHA-256, sixteen at a time |
| The archive, and writing volumes | 6% | The kernel's copy, and SHA-256 twice |
| Hashing rows for seals | 4% | |
| Payments, Go's scheduler and the rest | 19% | |

Alone on warm cores, `store.BenchmarkFlood` verifies and stores a plain certificate in 0.24 to 0.29 µs. That is 8 core-seconds for a flood, and a node spends over three times as much.
The pooled flood in 20 s would need about 1.3 cores for imports beside 0.35 for payments, on every node. So the leader, which has more to do, would have nothing idle, and a member would not wait under 25 ms.

## The busiest node sets the pace

The pacer keeps to the lowest rate that any node can spare. In that profile node 1 used 0.51 cores and made 69 MB of garbage a second. The others used 0.37 to 0.39, and made 28 to 34.
It led, took its fifth of the cargo, and fed the backup follower. A follower began at node 1 for the log and for its bases, and stayed there.

- The Go client now sends cargo to a node that does not lead. `/readyz` says which does. With only the leader in reach, each request waits up to 450 ms for another.
  At first it took loads from such a node too, [which stranded relayed cargo](bugs/a-load-from-a-follower-left-relayed-cargo-behind.md).
- The backup follower leaves a leader, if no node is absent, and takes its later bases from a third node. It leaves each leader only once, since a node that it cannot reach costs two seconds of lag.
  It knows a leader only by asking it for the log, so bases may still come from one.

*Busy*, in two runs of `flood --phones --scale 0.4 --days 12 --rate 50`, the busiest node then used 11% more than the idlest, and not 38%.

## A request was screened in one burst

A drive sends a mebibyte at a time, and a node had room for two. So it opened all its 17 to 28 slices on one core while it screened them on the other.
By the profile that is some 30 ms of work, about once a second on each node, which is just what a p99 sees. A node now has only a few full slices in flight, so the log's pace spreads that work out.

*Quiet*, one run each, with `--rate 4000`. These had none of the changes to the busiest node or to seals.

| | `flood --scale 0.5`: drain, s | Worst window, ms | `flood --phones --scale 0.2`: drain, s | Worst window, ms |
|---|---|---|---|---|
| Before this entry | 13.8 | 30 | | |
| Less garbage, below | 12.4 | 31 | 18.7 | 130 |
| That, and four slices in flight | 13.8 | 25 | | |
| That garbage, and a limit of 600,000 records a second | 15.5 | 30 | | |
| Four slices, and 400,000 a second | | | 16.7 | 111 |

The limit on the rate was dropped: it was slower, calmed less, and would have to suit every machine.

## Seals

A large region's rows take some five seconds to hash, and a flood closes a volume every three to seven. So a node hashed nearly throughout, and a hash that the next volume overtook was thrown away.
A state of over 4 MiB now waits until a minute after the last, and a later seal stands for the volumes between. By count that saves most of the 4% in a long flood. It was not measured alone; a short one, which still hashes once, spent 1.4%.
The price is that a node with bad memory may be caught by a seal a minute later.

## Garbage

*Busy*, `make cost OF=Certificate/tills`, old and new in turn: 1,025, 1,029 and 1,028 bytes for a certificate became 741, 746 and 735. Processor time was 7.6, 9.2 and 7.8 µs, and then 8.9, 8.5 and 6.4, which shows nothing.

| What went | Its share of the garbage in one profile |
|---|---|
| Four of the five copies that fed the backup follower. What was kept, `backup: encrypt the log straight into its frames`, removes three | 12% |
| A new buffer for each segment of the log that was read back for its outline | 7% |
| A copy of each slice's memos. A replica now reads them where they lie in the entry | 6% |
| A proposal that was built for each slice in case it needed exhibits | 1.5% |
| A buffer for each row that the ledger writes | 1% |

## Together

*Quiet*, with `--rate 4000`, on one later build in which the changes to the busiest node, to screening and to seals could be switched off. The numbers in brackets are the order of the runs.
The machine grew quicker as it went: a payment's processor time fell from 1.91 ms to 1.76. Every run kept every promise.

| Drain, s, and worst window, ms | `flood --scale 0.4` | `flood --phones --scale 0.2` |
|---|---|---|
| Switched off | 13.0 and 53 (1, on a fresh machine) | 20.7 and 126 (2); 13.8 and 89 (7) |
| Four slices in flight, and three requests from a drive | 10.8 and 26 (5) | 15.6 and 91 (3); 17.1 and 83 (8) |
| **Six and four** | 10.2 and 27 (6) | 14.1 and 93 (4) |

Beside phones, two runs of the old code differ by more than any change does. Four slices seem to leave the log short of work, so we kept the last row, on one run of each drill.
In the pooled flood the busiest node's lead over the mean of the others fell from 0.19 cores to 0.07.

## What failed

- **Sending loads to a follower too**, by mistake: they shared the unloads' choice of node. Only the leader holds relayed cargo, so the Go client's loads left that behind until this was fixed.
- **Profile-guided compilation**, again. *Quiet*, the half-size flood took 12.6 s with it and 12.4 without.
- **Huge pages for only the balances and the chains.** *Busy*, in pairs at the same moment, `BenchmarkFlood` went from 236, 289 and 244 ns to 218, 269 and 240. That is under 2% of a node's cost, for [their old risk](huge-pages.md).
- **Counting less often what waits for peers out of reach.** That and probing them took 6.8% of a leader, and 4.5% with a count twice a second, in a flood that happened to be shorter. It could delay a record as a link opens, so it was not committed.
