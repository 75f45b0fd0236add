# A flood in fewer entries, and a core for batches

**The problem.** `flood --phones` drained in 152 s and should take 90. The pooled flood took 31 s and should take 20. `peak --batch 256` paid 56,617 a second, where e59a708 had held 110,000.
The aim was to halve what a certificate costs. **That was missed, and so are the pooled flood's 20 s and both peaks.**

*Quiet* is a 32-core machine that ran nothing else, with two cores for each node. *Busy* is four cores of a loaded one, for all five nodes and the load. Unless three figures are given, each is one run.

## Where a certificate's time goes

*Busy*, `flood --scale 0.5 --rate 200`: 58 core-seconds in the five nodes' profiles, for about 12.5 million certificates. That is 0.93 µs at each node.

| | Share |
|---|---|
| Deciding and posting, with the hashing of pages | 23% |
| Raft: its log, marks, messages and steps | 19% |
| Verifying, a quarter of it in screening | 17% |
| Pebble's inserts, flushes and compactions | 11% |
| Looking for forks and early cancels, nearly all in Pebble | 7% |
| The archive, and writing volumes | 7% |
| Receiving cargo, seals, payments, Go's scheduler and the rest | 16% |

`store.BenchmarkFlood` verifies and stores a certificate in 0.32 µs. A node adds the refusals, the cut and repeated slices, Raft, and caches that other work has emptied. We found no part whose removal would save over 5%.
The pooled flood needs 28 to 36 core-seconds of each node, and its payments 0.3 to 0.4 of a core meanwhile. So 20 s needs a certificate that is a third cheaper again, with every node at the pacer's limit.

## The leader paces entries, and many were nearly empty

Beside phones the flood ran at about the pacer's floor of 50 entries a second. So we counted them. *Busy*, at `--scale 0.3`:

| | Entries | Time in apply |
|---|---|---|
| Cancels, 128 in each, half of them repeats from the second drive | 685 | 0.2 s |
| Exports, 341 of them with one slice | 1,487 | 6.0 s |

A third of the entries did a thirtieth of the work. A cancel was priced as four settlements, and one that can reopen nothing costs less than one. A bite now holds 512 of those, which the ledger's rule for an entry always allowed, so level 1 is unchanged.
And a node proposes a load that is not full only when it has none under way. Skipping the repeats was not built: two drives soon run in step, and both would find the same bite missing.

## The pacer

It took one mean over all members' turns. With two nodes down, handshakes waited 50 ms, but payments' many turns never do, and imports kept up to half of a core. It now takes the class that waits longest.
Headroom grows by the square of that wait, so that the few milliseconds of any busy node cost little, and the last floor is 4 entries a second and not 10.

## Where the flood stands

*Quiet*, at `--scale 0.2 --rate 4000`, which is a fifth of the certificates. The full size was not run, and has cost more than five times as much before.

| | Drain, s | Worst window, ms | Nodes' cores |
|---|---|---|---|
| Pooled, without this entry's changes | 7.2 | 29 | 1.2 to 1.5 |
| Pooled | 6.2 | 32 | 1.3 to 1.6 |
| Pooled, with rests of 8 ms and not 20 | 6.2 | 30 | 1.3 to 1.6 |
| Phones, with lulls and spare threads | 16.4 | 128 | 1.3 |
| Phones, [without those](poller.md), and with longer rests | 17.8 | 185 | 1.2 to 1.3 |
| The same, with all headroom kept at a wait of 60 ms and not 25 | 15.8 | 161 | 1.2 to 1.3 |

So the beat is not what keeps the pooled flood over 25 ms. Both runs of phones without this entry's changes passed their limit of a minute, but each was the first on a fresh machine. **So the gain beside phones is not known.**
A run with `--down 2` passed that limit too, and the pacer's change is untried there.

**The processor no longer bounds the flood beside phones.** The pacer allowed 125 entries a second on average, and 56 were applied. At a fifth of the leader's ticks its window was full, and at another fifth it had no bulk queued.
That was not traced, and is where to look next: a drive has three requests in flight and waits for the last slice of each, and the mean hides the pacer's dips.

## Smaller savings

| By itself | Measure | Before | After |
|---|---|---|---|
| Leaves built where they are hashed, and fewer checks of bounds in unpacking | ns to verify a record, *busy* | 99, 80, 73 | 76, 74, 72 |
| A new piece of the archive is not first looked up | About 1% of the profile. Not measured alone | | |
| Those and the fuller entries | `make cost OF=Certificate/plain`, µs, *busy* | 4.0, 4.7, 4.8 | 4.3, 4.6, 4.0 |
| | With memos and tills | 7.0, 7.3, 8.5 | 6.5, 6.7, 6.5 |

## A core for batches

Reads and batches [shared one core](pooled-rate.md#batches-share-one-core-with-reads), so that no payment waits behind two long turns. A batch's signatures may now borrow the other while it is idle.
A borrowed core holds no room, so a payment's turn begins at once, and a spare thread lets the kernel cut in. So nothing is lent while a crowd has the node drop those threads. Nor is it after a forgery, and reads never hold both.

| *Quiet*, `peak --scale 0.3 --batch 256 --rate 100000 --for 6s` | Paid a second | p99 |
|---|---|---|
| Before | 67,542 | 107,264 unanswered |
| Batches borrow | 98,061 | 369 ms, and 256 unanswered |
| Any read borrows too, which would give strangers both cores | 99,517 | 170 ms |

What was kept lies between the last two: a read may borrow only when a batch has its core. On a later commit and another such machine, it paid 93,728 a second of 100,000 offered and 87,622 of 120,000, with some unanswered.
Lone payments there made 39,620 a second of 60,000 offered, with the nodes at 1.35 cores. [The drill had too few connections](small-savings.md). At 98,000 a second the nodes were at 1.7 cores, or 88 µs a payment: 27 for its signature, 22 to apply it five times, and about 15 for its tenth of a read.
170,000 a second would leave 55 in all. Half of a signature is decompressing two points, which the library does one at a time.

## What failed

- **Bulk in the beat's rounds** (`consensus: let paced bulk go in the rounds of the beat`). I expected fewer rounds, and imports applied while the leader rests. *Quiet*, `flood --phones --scale 0.2 --rate 4000` drained in 19.1 s
  with 143 ms in the worst window, against 16.4 s and 128 ms without, though only the first was being profiled. With a window of four, the pooled flood stuck at the beat's pace, with nodes at 1.05 cores.
- **Eight varints at once with AVX-512** (`wire: try writing eight varints at once with AVX-512`). Varints were 5% of the profile, and the new function took as long: 0.18 s against 0.20. It seems to be where the misses of the cache land.
- **Wider windows, larger entries and two rounds in flight.** *Quiet*, `flood --scale 0.3 --rate 4000`, two at a time, all with bulk in the beat's rounds:

| | Drain, s | Worst window, ms |
|---|---|---|
| Before any of this entry | 11.4 | 31 |
| As built | 10.4 | 36 |
| A window of four | 12.7 | 36 |
| 4% of headroom in place of 12% | 9.4 | 31 |
| That, and a window of four | 10.2 | 41 |
| That headroom and window, and two rounds in flight | 10.1 | 41 |
| That headroom, and entries twice as large | 8.7 | 48 |

## Ninety days

*Busy*, `flood --scale 0.5 --days 90 --rate 200` brought 64 million certificates, and every promise held. A node had 600 MiB when a fifth was in, and 749 at most. The full size was not run.
A certificate cost a node about 1.35 µs, against 0.93 at 21 days. So **memory is flat, and the cost is not quite.** Three things grew: hashing the rows for seals, to 6%, which has a fixed pace;
reading the marks of accounts that the row cache has dropped, to 5%; and Pebble's scans, to 6%. The node that feeds the backup also sent it a new base. None was changed.
