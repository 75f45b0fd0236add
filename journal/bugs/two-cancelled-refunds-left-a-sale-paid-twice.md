# Two cancelled refunds left a sale paid twice

- Kind: lost data
- State: fixed
- Test: `ledger.TestATraderWhoCancelsBothRefundsOfASaleKeepsItOnce`, `ledger.TestNoOrderOfRefundsAndCancelsLeavesATraderMoreThanThePrice`, `ledger.TestTheDeepAuditFindsASaleThatWasKeptTwiceAtLevel3`

## How it showed

A model acting as a tester found it. A buyer abroad paid one code twice, and the trader refunded each payment. He cancelled both refunds, the older first, and kept twice the price. The deep audit passed.

## What caused it

A refund that comes back finds its sale by a row, which only an overtaken payment had. When the first refund came back, its payment stood again beside the sale's last.
The last had no row, so its refund came back with no question asked. The audit copied the rule.

## How it was fixed

From level 3 the last payment gets a row as soon as a rival stands beside it. The activation writes the rows that level 2 left out, since the two cancels may lie on either side of it.
The audit expects the same. A seeded search of payments, part refunds, cancels and boats fails on the old rule at its sixth story.

## What it cost

One row for such a sale, and one scan of the rivals at the activation. The audit does not accuse books of what level 2 allowed.
