# Forks, and the way back from one

> **Since this was written:** one amendment proved to be no cure for [stolen keys](stolen-keys.md), and the trustees now
> [correct each export](recovery.md#corrections) where they had booked one difference.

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

## A fork that no slice shows

`fork.txtar` failed now and then: the region spent index 0 again, the link came up, and nothing halted. The first guess was
that the link believed the peer's list of what it has. It does not: the newest unsettled record is sent regardless. The cause
was the peer's *statement*. It said "I have index 0", the ledger took that for an acknowledgement, and the new export was no
longer unsettled, for any courier. Whether the statement or the slice crossed first was a race.

A table of eight lost pasts (`TestARollbackHaltsBothEndsWhateverWasForgotten`) then showed more. Only one of them halted both
ends every time. A region that forgot an outcome it had acknowledged had forked no stream at all, and its export would have stayed
pending for ever. And it numbered its statements from the snapshot, so peers dropped them as stale.

| Design | Why not |
|---|---|
| Always send the newest record, settled or not | Costs a parcel on every call and every drive, a relay drops it as known, and it shows nothing of a forgotten import |
| Compare roots in the link's hello | Unsigned, so no evidence; and no help by drive or relay |
| Send again whatever a newer statement no longer lists | Hides that acknowledged payments were lost |
| Number statements by the clock | A machine's snapshot takes its clock back too |
| **Mark the root in each acknowledgement, and hold a region to its own statements** | Chosen: 16 bytes a pair, 4 an offer |

Statements already go everywhere, signed. The first that gets out after a rollback ranks below the last of the lost past, level
with it, or above. Below or level, the region is handed the one that it forgot; above, its peers find that it has gone back.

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
  its time. But five nodes restore apart and have no common time, so the fence is dated by the log.
- Closing a generation drops control records in flight, and one may be a revocation. Keys and terms are sent again.
