# A peak that the drill bounded, and a cache with no room

**[Taken out](unreleased-work.md) before a release:** the smaller memtables, and the savings in receipts, varints and watches. The drill's connections stay.

**The problem.** Lone payments peaked at 40,000 a second [with the nodes at 1.35 cores](fewer-entries.md#a-core-for-batches), and the pooled flood took over 30 s. Most commands had never been timed on large inputs.
We found the first cause, and made some savings. **The aims of 60,000 lone payments a second, 170,000 in batches and a flood in 20 s are still missed.**

*Quiet* is a 32-core machine that ran nothing else, with two cores for each node. *Busy* is four cores of a loaded one, for all five nodes and the load. Unless several figures are given, each is one run.

## The drill had too few connections

`peak` keeps one payment in flight on each connection, and `--scale 0.3` cut its 5,000 to 1,500 whatever the rate. A payment takes about two of the leader's rounds of 20 ms, so those could carry about 40,000 a second.
Their number now follows the rate too, up to the same 5,000. A run at full size is unchanged, and **the nodes gained nothing by this**.

| *Quiet*, `peak --rate 60000` | Paid a second | Nodes' cores |
|---|---|---|
| `--scale 0.3 --for 6s`, 1,500 connections | 40,671 | 1.34 to 1.47 |
| The same with 5,000. The first was a fresh machine's first run | 43,760 and 51,777 | 1.73 to 1.86 |
| Full size, 15 s, profiled | 48,727 | 1.81 to 1.91 |
| Full size, 12 s, with spare threads never dropped | 48,697 | 1.84 to 1.93 |

We had suspected that the Go client's dialling made nodes drop their spare threads, and that consensus waited behind a thousand requests. Neither can matter much, since the cores are full.
Of 50,000 offered all were paid, but p99 was 488 ms. Of 120,000 offered in batches, 80,624 were paid, and 83,775 with the spare threads kept.

| µs for a payment, in five nodes' profiles | Lone | In batches |
|---|---|---|
| Serving connections, with handlers and reads | 101 | 33 |
| Its signature | 27 | 28 |
| Applying it five times | 24 | 26 |
| All | 187 | 108 |

Holding 60,000 needs about 150, and 170,000 about 55. Reading and writing sockets is 28 of the first row, and the tenth of a read is 17 to 21.

## Memtables took the whole block cache

Floods had been profiled at a quarter or half of their size. At full size, Pebble was reading even the top blocks of its indexes from files, again and again.
It counts each memtable's whole size against the cache, and a flood fills little of one, since most of its bytes are pages. The cache had room for four.
One is open and one is spare, and a cursor keeps those that it began with. A flood nearly always has one cursor hashing the rows for a seal, and often another for the backup.

Memtables are now 32 MiB and not 64, and the cache is 224 MiB and not 256. We worked out the cause from those sizes and the profile, and did not count the memtables.

| *Busy*, 20 s of `flood --phones --rate 100`; core-seconds in five nodes | Before | After |
|---|---|---|
| Verifying certificates, which shows how much was imported | 3.81 | 4.76 |
| Reading blocks from files | 3.09 | 0.60 |
| Of that, in screening and applying slices | 1.66 | 0.21 |
| All | 54.3 | 55.4 |
| A node's memory then, MiB | 1,159 to 1,292 | 1,152 to 1,298 |

So it saves about 5% of a node's time. The rest of the difference is noise, and a backup's base that fell differently.

## Smaller savings

All are *busy*. The first two pairs ran at the same moment.

| By itself | Measure | Before | After |
|---|---|---|---|
| One field of an account is read without filling the rest; with the varints and causes below | `store.BenchmarkAged -payments 1000000`, µs for a payment | 4.83, 5.14, 4.57 | 4.54, 5.00, 4.12 |
| The deep audit keeps the last source at hand, counts postings in a slice, and expands no slice; varints are read a word at a time | `audit --backup` after `flood --scale 0.2 --payments 400000`, s | 7.4, 6.8, 7.2 | 5.6, 5.3, 5.7 |
| A payroll works out each memo's wording once, and not three times | `payroll --preview`, 20,000 different memos, s | 1.47, 1.49, 1.42 | 1.03, 0.92, 0.90 |
| Watches are fetched ahead, sixteen at a time | Delivering to tills, as a share of `flood --phones --scale 0.25` | 2.8% | 2.0% |
| A cause's varints are written without a loop | Its share of the same | 4.0% | 4.1% |
| A plain receipt is written without reflection | About 1% of the peak's profile. Not measured alone | | |

## All together

*Quiet*, old and new in turn, once each. **The host disturbed all but the last**, so these do not measure the gain. An undisturbed flood half an hour earlier, without these changes, took 32.3 s at 42 ms.

| | Before | After | Core-seconds that the host withheld |
|---|---|---|---|
| `peak --scale 0.2 --rate 60000 --for 6s`, paid a second | 14,194 | 43,152 | 161 and 47, with the next row |
| The same at `--batch 256 --rate 100000` | 77,936 | 91,461 | |
| `flood`: drain, worst window and memory | 36.7 s, 188 ms, 900 MiB | 25.8 s, 39 ms, 930 MiB | 25 and 3 |

All four peaks left some unanswered.

## What failed

- **Committing rows in the order of their keys**, with only the last write of each (`store: try committing each batch in the order of its keys`). Pebble's inserts fell from 3.4% of a flood to 2.3%, but sorting and copying added 0.8%.
- **Keeping repeats out of the log** was not built. We counted them first: 453,000 beside 7.4 million credited.

## Left

Hashing the rows for seals takes 3% of a core throughout a flood. A hash that the next volume overtakes is thrown away, and we did not count how many are.

## Other commands

*Busy*, on the demo, in seconds. No command was slow enough to suggest worse than linear cost. In `limbo --scale 0.2`, a burst of 13,247 cancels took about 32 µs each to apply, [much as before](cancellation.md).

| Command | Input | |
|---|---|---|
| `pay`, `balance`, `cancel`, `export`, `status`, `audit` | The last four with 10,000 exports pending | 0.04 to 0.06 |
| `account open --file` | 20,000 keys | 0.8 |
| `payroll` | 20,000 local rows; 10,000 abroad | 1.0; 3.0 |
| `pending` | 10,000 exports | 0.2 |
| `history` | 20,000 lines | 0.4 |
| `statement` as CSV, hledger and camt.053 | 20,000 lines | 0.2, 0.4, 0.5 |
| `backup make`, on the flood's region above | 197 MB | 0.6 |
