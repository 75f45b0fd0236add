# Forks, and the way back from one

**The problem.** A region put back to an old backup writes new exports at indexes that it has already used. To the
destination they look like duplicates, and would be dropped in silence; its outcomes would refund the wrong payers.

These were choices between rules, made by stories and not by measurement.

## Finding one

| Design | Why not |
|---|---|
| A consistency proof from the checkpoint held, in each slice | The source would have to know what the destination holds when it loads a drive |
| Rebuild the source's tree at the destination | Needs the records in order, and stores hashes for 30 million of them |
| **Keep roots at the edges of what was received, and archive the slices** | Chosen |

A verified slice already knows the root at every size within it. So neighbours are compared at their shared edge for the
price of a row, and only a new checkpoint that ends inside an old slice makes the ledger hash that slice again. The archive
costs the slices' own bytes, and also yields the evidence, the payer's refusal certificate and the deep audit's proof.

`TestAForkIsFoundAtTheLatestWhenTheGapFills` tries every pair of cuts of two short histories, under every checkpoint.

**The limit:** across a gap, two histories cannot be compared, and both are credited until the gap fills. Holding imports
back instead would let one sunk drive block a stream.

## Reopening

| Design | Why not |
|---|---|
| Give the restored region its lost records back from its peers' archives | Some are still at sea, and come to light after it has reused their indexes. No use once it has forked |
| The trustees sign, for each pair, which pending exports to refund | Forty orders to deliver through splits, lists of indexes made by hand, and a refund without the destination's refusal |
| A generation number in every checkpoint and record | The same idea as the next, in every format and every key |
| **A generation is the high bits of the index, raised by one amendment** | Chosen |

Amendments already reach everyone by any courier, in order. Starting generation *g* at index *g* × 2³⁶ leaves slices, interval
sets, cargo and an export's identity as they were: the closed part is "received", and its subtrees are constants. The price is
68 billion records to a generation, and that all the region's pairs restart when only one forked.

What was pending then settles by itself. The source sends an ordinary cancel request for each, and the destination answers
from the closed generation, which can no longer change. The request's root tells this export from the other history's at the
same index. So even here, only a signed refusal brings a refund. The trustees are left with one number: the difference that
the audit shows, which they correct or book as a loss.

`TestAnyForkCanBeLeftBehindAndItsLossBooked` rolls a region back with no fence, in the middle of random trade, lets it go on
trading, and demands that one amendment and one reconciliation settle everything.

## Mistakes on the way

- The first version asked about all stranded exports in the amendment's own entry. At the cost of a
  [cancel](cancellation.md#cost), a backlog of 500,000 would have stopped an innocent region's payments for some 14 s. It now
  asks about 256 to an entry. Found by reading.
- A backup forgets that a reconciliation was used, so an old one could have lifted a later fence. It now names the fence by
  its time. But five nodes restore apart and have no common time, so the fence is dated by the log, at the amendment.
- Closing a generation drops control records in flight, and one may be a revocation. Keys and terms are sent again.
