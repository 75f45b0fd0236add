# What a certificate costs, and what had been lost

**The problem.** The pooled flood drained in 26 to 34 s at e59a708, and in 43 to 60 s at e1dfa224. Nobody had noticed, since no test measures speed.
Beside phones, every core-second that a flood takes is also a member's wait.

Unless a figure says "quiet", it is from a 32-core AMD EPYC virtual machine with a load of 100 to 450. Caches were cold there, so
processor times are two or three times those of a quiet machine, and only figures in one row can be compared.

## What had been lost

These are profiles of `store.BenchmarkFlood -imports 8000000`, one run each, in nanoseconds for an import. "Now" lacks the shared cursor, below.

| | e59a708 | e1dfa224 | Now |
|---|---|---|---|
| **Applying it** | **160** | **465** | **215** |
| Asking whether the payee is a purse (c349b5be), which unpacked her whole account | | 105 | under 7 |
| Fetching the payees, whose numbers had gained a table of their own (11aea22c) | 38 | 92 | 22 |
| Crediting and posting, without the next row | 52 | 111 | 88 |
| Hashing the volume's pages and the archived slice, for seals | | 39 | 38 |
| Looking for a fork, which now compares outages too | 8 | 20 | 20 |
| **Verifying it,** beside apply | **112** | **135** | **91** |

So no one change did it. Each added a miss of the cache, or pushed out what an earlier step had fetched. An `Export` had grown to some 200 bytes,
so a verified slice took 800 kB of a core's 1 MB, and was walked several times. The hashing for seals is new work, and stays.

## What was changed

Each row is old and new in turn, three times, unless it says otherwise.

| Change | Measure | Before | After |
|---|---|---|---|
| SHA-256 of sixteen messages at once with AVX-512, and pairs read where they lie | ns to verify a record | 149, 138, 143 | 103, 101, 115 |
| A verified slice keeps its columns, and leaves are hashed from those | The same | 107, 97, 98 | 120, 91, 90 |
| A posting's varints written without branches | ns for eight, with a flood's spread of values | 44, 41, 39 | 30, 25, 26 |
| Those two, flags as bits, and no table for a number that is its own slot | ns to store an import, one run | 757 | 405 |
| Payees prefetched eight ahead, in place of a pass over the whole slice | µs for a slice's commit, median | 1,037, 1,074, 792 | 841, 859, 655 |
| One cache for any row that entries read again, in place of one for marks | The same | 892, 971, 818 | 880, 817, 859 |
| | µs for a cancel | 20.9, 21.6, 16.5 | 18.0, 19.3, 17.5 |
| The last past root remembered, and one cursor for a commit's scans | µs to settle an export, half being cancelled | 17.6, 16.4, 15.2 | 14.2, 15.1, 11.7 |
| Two full slices in an entry, and four porters in place of eight | Nodes' core-seconds, `flood --scale 0.2 --rate 1000` | 38.6, 37.5, 38.3 | 29.7, 37.3, 32.3 |
| | Its `drain_s` | 10.0, 9.8, 11.8 | 6.7, 10.8, 9.8 |
| | Its worst window, ms | 39, 33, 45 | 38, 59, 51 |

The row cache's gain is within the noise of that benchmark. It stayed because it replaced another cache, and because point reads were 3% of a real flood's profile.
Three small changes were not measured alone. A standby feed's account is not looked at for imports, a memo is copied only for a till that will be sent it, and two buffers are sized once.

`make cost OF=Certificate` gave these microseconds for a certificate, summed over five nodes. That is a third less, and not the half that was wanted.

| | Before | Without the last two rows | Before, again | With all |
|---|---|---|---|---|
| Plain | 7.0, 7.3, 6.8 | 4.8, 5.7, 4.9 | 7.2, 7.1, 7.6 | 5.0, 4.0, 4.5 |
| With memos and tills | 10.7, 9.8, 9.5 | 6.6, 6.3, 7.6 | 10.0, 10.6, 10.5 | 7.9, 11.4, 5.9 |

## On a quiet machine

These are one run each, at 9aba65c2, with marks and a backup's follower. No older build ran beside them.

| `drill flood --lines 0` | `drain_s` | Worst window, ms | Nodes' cores, of two |
|---|---|---|---|
| Full size | 31.1 | 41 | 1.4 to 1.6 |
| The same, with three bulk entries in the log at once, in place of two | 32.4 | 43 | 1.4 to 1.6 |
| `--phones --scale 0.3 --rate 4000` | 31.5 | 137 | 1.4 to 1.5 |

The aim was 20 s at 25 ms. A wider window did not help, so the limit seems to be the processor and the headroom that the pacer keeps, and not the log's round trips.

## Ninety days

`flood --scale 0.15 --rate 200` drained in 7.9 s with a worst window of 40 ms. With `--days 90` it took 33.4 s, which is 4.25 times as long for 4.29 times
the certificates, at 42 ms. Memory rose from 388 to 536 MiB, and we suppose that the shorter run ended before Pebble's cache had filled. That is one run each, and the full size has not been run here.

Two things grow with the backlog. The rows are hashed for each volume's seal, but at a fixed pace, and a hashing that the next volume overtakes is dropped.
And a slice's two scans, for early cancels and for claimed roots, cross more of Pebble's levels.

## A burst of cancels

A cancel and its refusal each need a root that the stream once had, which is most of their cost. `store.BenchmarkCrossing` gave 20.7, 23.4 and 20.7 µs for a cancel at e1dfa224, and now
gives 16.7, 17.2 and 14.3. To settle an export took 26.1, 27.2 and 25.1, and now 14.2, 15.1 and 11.7. Those cancels are in the order of their exports. Scattered ones gain less, and were not measured apart.

## What is left, and wrong guesses

The profile is now flat. With memos and tills, deciding and posting are a fifth of a node's time, Raft and its transport a fifth, verifying an eighth, and Pebble's reads and flushes a seventh.

- Varints without branches had [failed once](flood-speed.md#what-failed-and-wrong-guesses). This version writes one word for each number, and all eight in one call.
- The same entry found nothing in reading payees ahead in small groups. Those were plain reads, which hold up all that follows them. A prefetch instruction does not.
- I expected AVX-512 to more than halve the cost of verifying. It took off a third, and what remains is more unpacking and building of leaves than hashing.
- Not built: hashing sixteen of a volume's chunks at once would save about 2%, for 16 MiB of memory and a pause in apply. Handing a screened slice on to the same node's apply would save about as much.
- Not built: a posting that points into the archived slice for its memo, and so writes and hashes it once. That needs a new layout for history.
