# Cancellation

**The problem.** A payer wants back an export that may be on a boat, at the bottom of the sound, or already spent. The
source cannot tell which. Whatever frees the money must never let it be credited too.

## Who decides

None of the rejected designs was built to be measured: each fails on a story, not on speed.

| Design | Why not |
|---|---|
| The source refunds after a timeout | The boat arrives on the next day. Island clocks are wrong besides |
| The source refunds if the certificate "never left" | It cannot know. Any payer can fetch a certificate and carry it by hand |
| The destination imports in order, and a cancel is a later record of the same stream | A cancel behind its export always loses, and one sunk drive blocks all that follows |
| **A request in a stream of its own; the destination decides each index once** | Chosen. The price is that a refund needs a round trip, which can take weeks |

The second was planted as a fault. The [exhaustive search](exhaustive-search.md) refutes it in two moves.

## How outcomes are written

A watermark, "all below 100 are imported, except those refused", is the smallest. But the watermark and the refusal of 7
may come on different boats, and if the watermark is first, 7 is closed as delivered and its refund is lost. So an outcome
lists disjoint runs, and each index is in exactly one record. A slice of 4,096 with no refusals is still one run.

That rule gives the source a check for nothing: a second outcome on any index is a contradiction, and halts the stream.

## What the destination remembers

The first plan was one set of decided indexes in memory. Early cancels are scattered, so a backlog with 1% cancelled would
cut that set into 300,000 intervals, and each statement would carry them. Instead memory holds only what was **received**,
normally one interval, and each refusal is a row on disk. Imported is what was received and has no such row. A slice costs
one range scan for refusals, and none when no early refusal is outstanding, which a counter tells.

It follows that a cancelled export is still shipped, some 7 bytes, to close the gap. That also lets the destination compare
it with the root that the cancel claimed.

## A refund must always land

Checking each credit for overflow is not enough: an account can fill while its export is away, and then the refund has
nowhere to go. Reserving room in each account would need a second figure for each. So the bound is on the region: balances
plus pending exports stay within 2⁵³−1. Issues and imports check it, and nothing else can raise the sum. Payments need no
overflow check at all, and every balance is exact in JavaScript.

## Cost

    go test ./internal/store -run '^$' -bench Crossing -benchtime 10x -count 3

On a 32-core AMD EPYC that was badly overloaded (load above 100), so these are upper bounds. Half of 4,096 exports are
cancelled, on a fresh store; verifying is left out.

| Step | Each |
|---|---|
| Making an export | 8.9–10.5 µs |
| Asking to cancel | 28–29 µs |
| Refusing early, at the destination | 5.9–6.4 µs |
| Settling, at the source | 21–22 µs |

The two dear ones work out the stream's root at one index, from up to 31 leaves and the stored subtrees: a third of all
the time in the profile. It buys the guarantee that no refund is ever made on an outcome about another history.

One control slice can hold 4,096 outcomes of 4,096 exports each, and would stop payments for as long as it took to settle
them. So the ledger divides a control slice by its work before it is proposed. One outcome is never divided, so a
destination [now writes none of more than 512](payments-first.md#the-ebb).
