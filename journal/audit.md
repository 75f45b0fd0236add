# The audit

> **Since this was written:** the deep audit passed several thefts, and now demands [a reason for every line](deep-audit.md).

**The problem.** Forty regions are never all reachable, so there is no instant at which to add them up. And the obvious sum is
blind: with in flight = exported − imported − refunded, a double credit raises balances and lowers in flight alike.
`TestFaultsThatAPlainSumHidesAreFound` plants seven faults, and checks that the difference is zero for every one.

## What a statement commits to

| Design | Why not |
|---|---|
| Sums only | Blind, as above, until everything has settled; and then still to two faults that cancel |
| Every pending, imported and refused index, with its amount | Megabytes, in something that rides on every link and drive |
| A Merkle root of each set | Roots cannot be subtracted, and the sets are built in different orders at the two ends |
| **A count, a sum and an additive digest of (index, amount)** | Chosen: some 25 bytes a set, and a few nanoseconds an import |

Only the last was built. Digests subtract, so "exported − imported − refused" is itself a tally. When its count is zero, the rest of
it must be too.

While exports are in flight, that remainder is not zero, and a digest cannot say whether it is a true subset. Two other
checks cover the gap. A destination's decisions must number exactly what it received, less what waits, plus what it refused
early; the intervals and the tallies are kept by different code. And a source that has received all its peer's control records
must agree with it exactly. What can still hide is a pair of faults that cancel in count, until that pair of regions settles.

The digest is not cryptographic. It would gain nothing: a region that lies can sign any tally it likes.

## Stale, by evidence and not by the clock

Statements of different ages are an exact audit so long as none has received what another had not yet written, since the
network could then have been in that very state. So "stale" is judged by stream sizes, never by time. A month-old statement
from a quiet island is exact, and one a second old may not be. A stale statement is named, and is not a failure: the command
fails only on what no delay can explain, or with `--settled`.

## The deep audit

Replaying the history through the ledger would be short, but would repeat the ledger's own bugs. The deep audit has its own
small table of what each order may move, and holds each order against the postings before its receipt.

It reads a backup rather than a dump of its own, so there is one format to trust, and the work is off the nodes. It needs room
for two copies of the ledger. Looking up each credit in the archive would hash a slice for each; instead one pass over the
history and one over the archive each make a digest of (index, amount, payee), and the two must match.

It asks whether a signer had the right at that point of the history. Members' keys follow from their own orders. Offices change by
amendments, which had no place in the history, so at first an officer's key passed if it had ever held the office. Times could not
place them, since the log's clock may stand still or step back, and a line in the treasury's history would have shown in its
statements. So the ledger counts the treasury's orders, and notes the count beside each amendment. That note is the region's own
word: books made up from end to end can put a retirement later than it was, just as they can leave out a revocation.
