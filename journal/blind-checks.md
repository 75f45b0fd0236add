# Checks that could not fail

Twenty-two storms and 127,399 simulated networks had broken no promise when a reading of the code found 69 defects. Six more
findings were about the checks themselves. Each was shown the same way: break the product or doctor a record, and watch the check pass.

## What was wrong, and why we had not seen it

**Cached results.** The drills build the product in a child process, which Go's cache of test results cannot see. With a node that
panicked at start they printed `ok (cached)`. We could have listed the packages that start children, but such a list goes stale.
`make test` now passes `-count=1` everywhere, outside `TESTFLAGS`, and a test reads `make --dry-run` to hold it to that. A bare
`go test` still caches.

**No snapshots.** The storm emptied disks, and we took that to mean snapshots. But a node keeps 256 MiB of log and a storm writes
far less, so every emptied node replayed from the first entry. We had counted the faults that we caused, and not what they were meant to cause.
The storm now keeps 512 KiB, scaled, and fails if no node logged an installed snapshot. It reads logs because a node's counter dies with it.

**P6.** The check needed five seconds of silence, its test's split lasted one, and any overlap with an outage excused a whole wait. Its own tests used a
split of a minute and no outage, so they tried the rule and never the records that the drills really make. Subtracting outages was not
enough, since the storm's splits last two to eleven seconds. Nor would a region that stops paying once it notices the split have been caught, as one early
payment satisfied the rule. A shorter limit would have been a test of speed. Instead the drill ends no split until one more payment has been
decided, and the checker demands that payment. The tests of the storm and of the network now silence their own record, and demand that every split is flagged.

**Reads.** A read with no answer was dropped, because it shows nothing about money. That is true of safety, and it hid a flood in which five reads in six
were refused. Reads are now timed like payments. One that is tried in vain for four seconds breaks a promise, if no fault had struck that region's nodes and a
payment sent two seconds later overtook it. The last condition keeps a slow machine from failing a run. With the planted bug, a flood at scale 0.3 left 508
of 874 reads unanswered and failed. Without it, none of 969. A refusal that ends within the client's five seconds shows only in `read_p99_ms`.

**Three lies.** The checker judged a deadline by the ledger's own date, compared only those fields of a line that someone had thought of, and bounded each read of a long
history alone. Its tests were sixty lies written by its author, so they shared its blind spots. Now dates are held to the drill's clock, a line is built whole from its order
and compared, and reads of one account are held to each other. A test changes every field of every answer, up and down, by reflection. Even after the three were mended it found more:
an opening line could name any payer, a receipt could omit its own debit where no history was read, and a treasury could end with exports pending.
What no record can show is listed in that test.

**Refusals.** A sample of all orders was sent again at the end, but before exports had settled, and most refused ones were overdrafts that nobody could ever afford.
An answer without a receipt was never tried again. Now each refused order goes to two nodes after settlement, one trick gives a refused payer the missing cent, and the
checker tells "refused" from "not now".

**The README's tests.** Each planted bug named whichever test caught it, usually the simulation, so nothing tied a promise to the test that the README
gave as its evidence. The test of P1 never cut the power, that of P4 never let time pass, and that of P5 never asked a node that was behind. Each passed with
its bug. Those of P2 and P3 caught the plainest bug, but never restarted a node or misdelivered a slice. All five were extended, and `internal/lab/mutants` now has the table that ties them.

**The second kill.** `flood --failover` polled the drive's progress, and a small drive was in before the poll saw 55%. The kills are now made in the path of the drive's own requests.
Our first try put both before the first export, since the test's drive was three requests long. It is now four times as large.

## What the mended checks found

Nothing in the system. A full storm at a8c3a45, seed 430217578069, kept every promise through 225 faults and 54 snapshots, and sent 16,486 refused orders again.
Of its 96,055 reads 39 went unanswered, none without an excuse. A second, at 97583bb and seed 740817043742, kept them through 220 faults and 52 snapshots.

They found one more fault in the drill. With a node that dies on every snapshot, the small storm had not ended after fifteen minutes, since each step of the read-back
waited out its own patience. A run that has failed now says so, and gives all that follows five minutes. That storm now fails in 323 s.

The common cause is that we showed a check could fail on an input made for the purpose, and then trusted it on other inputs. A check should be made to fail on the run that it judges.
