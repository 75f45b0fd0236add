# Making the flood fast

## The baseline

Commit 78f19c6, tagged `baseline`, is the first on which `flood` and `limbo` had both passed at full size. On a quiet
32-core machine, three runs of `drill flood` drained in 62.9, 66.8 and 67.7 s, with a worst-window p99 of 39.6, 43.8
and 48.7 ms. [docs/performance.md](../docs/performance.md) has where it ended.

Unless a figure below says "quiet", it is one run on a machine that was doing much else, good for choosing the next
step and nothing more. The same binary drained in 14 s and in 54 s there, on different minutes.

## What the profile said

The nodes used 1.15 of their 2 cores, and apply was busy only half the time. So there were two problems: each record
cost too much, and the pipeline stood idle between records.

| Bottleneck | Change | Measured |
|---|---|---|
| SHA-256 was 38% of apply. A tree's messages are 20 and 65 bytes, and the standard library spent a third of its time preparing, and the rest waiting on one chain of instructions | `internal/sys/shabatch` hashes two messages at once. No library does that for RFC 6962's shapes; it is checked against the standard library and falls back to it | Verifying a record: 298–365 ns to 122–153 ns |
| Three cache misses a credit: balance, closed flag, chain | Read a slice's payees in one tight loop first, so that the misses overlap | A slice's commit, median: 575–932 µs to 478–568 µs |
| At most two slices in the log until all five had applied them | The leader [steers that window](pacing.md) by delay | |
| A lone certificate took a whole place in the window | Small slices share a proposal, by weight, with no timer | `--singles`: 191 s for a quarter of it, to 109 s for all |
| Eight goroutines screened cargo at once, on two cores | One at a time | Not measured alone |

Together, with the store's own gains (44bdf21), quiet, three runs each: drain 41.1–44.3 s, worst window 24.6–33.0 ms.

## The tail was the scheduler

Apply's p99 was 6 ms and an fsync's 4, yet payments' was 25. A goroutine that did nothing but sleep for 1 ms showed
why: its p99 was 5.5 ms. With apply on one thread and a Pebble flush on the other, Go looks at no socket, and a payment
pays that at each of its hops. At four tenths of full size:

| | Sleeper's p99 | Drain | Worst window |
|---|---|---|---|
| Two threads, window steered to 8 ms | 5.6 ms | 14.3 s | 24.1 ms |
| Four threads | 4.6 | 13.1 | 22.4 |
| Two threads, 200 µs turns from the kernel | 5.2 | 11.5 | 22.1 |
| Four threads, 200 µs turns | 3.5 | 13.3 | 20.3 |
| **The same, steered to 12 ms** | 3.8–3.9 | 10.2–10.6 | 19.6–21.9 |
| The same, steered to 18 ms | 3.9 | 10.3 | 25.9 |

Past 12 ms the flood went no faster and payments suffered; [the steering](pacing.md) has changed since. At 50,000 payments a second the extra threads cost nothing
that showed: p99 110 ms against 198.

## A second round

At b3fa14a a node spent half of its time in apply, where a payment waits for all of it, and a seventh in Pebble's flushes and compactions.

| Bottleneck | Change |
|---|---|
| Every replica hashed each slice on the goroutine that applies: three tenths of apply | A slice is verified as soon as it is in the log, beside its sync and the slices before it (`consensus/prepare.go`). One rejected then is tried again in its turn, so the verdict cannot depend on when a replica looked |
| Pebble rewrote all 14 MB of accounts five times in a flood, at 0.4 s each. Its log of compactions showed why: each flush had one file that ran from the summary to the streams, across them | Tables that change for different reasons get files of their own |
| Each slice opened four of Pebble's iterators, at some 70 µs each | What is new comes from the intervals in memory, and early cancels are read once |
| A posting was copied three times, and each copy waited on the writes before it | An import's is filled in where it lies |
| A run of several slices kept new payments from even looking at their accounts | A run ends before every slice, which is also less code |

Drain in seconds / worst window in milliseconds, full size, two floods at a time. The host withheld much time in some rounds, so only the two lines of a
pair can be compared, and each kept to its own half of the cores:

| | | | |
|---|---|---|---|
| Before (1a7ecac) | 59 / 66 | 46 / 30 | 36 / 29 |
| Fewer scans, copies and rewrites | 54 / 46 | 43 / 30 | 32 / 24 |
| | | | |
| And verified ahead | 39 / 33 | 31 / 27 | 48 / 30 |
| And a run for each slice | 37 / 30 | 30 / 25 | 46 / 32 |

Verifying ahead was not measured against its absence in one pair. With all of it, [cheaper rounds](peak.md) and the new [pacing](pacing.md), three
alternating pairs gave 56, 43 and 36 s at b3fa14a against 38, 29 and 26, at much the same p99. Part of that gain was then spent on the p99.

## What failed, and wrong guesses

- In the first round I judged verifying ahead not worth a second path through the code, and dropped ending a run after every slice
  (21.9 ms against 19.6, one run each). The second round took up both.
- Varints written without branches. The profile blamed mispredictions, but a posting's eight took 50–58 ns against the standard library's 44–48.
- Reading payees ahead 64 at a time, to keep them in the nearest cache: no better than a whole slice's.
- Giving verification, screening and Pebble's work threads of low priority, one run each on a busy machine, against 28 / 23 and 28 / 30 without.
  At the kernel's idle priority the median fell by a third, but the result was 46 / 168, we suppose because a payment ends up waiting for a slice that
  nobody has time to verify. Nice 6 gave 29 / 25, and only longer turns 33 / 23. None of the three was committed.
- Two or three rounds in flight instead of one: no difference beyond the noise, and more writes.
- I took the slow first two fifths of the drive for a fault. They hold the cancels, and run beside the second drive, so
  they bring most of the new records.
- Seven runs meant to compare windows at 4,000 and 35,000 payments a second were spoilt by other work on the machine
  (the load itself ran up to 18 s late, and four left payments unanswered). They decide nothing.
