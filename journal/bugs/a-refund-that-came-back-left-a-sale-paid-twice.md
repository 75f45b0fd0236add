# A refund that came back left a sale paid twice

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestACancelledRefundGoesAgainIfThePurseHasPaidTheSaleMeanwhile`, `ledger.TestAStrandedRefundIsAdjustedIfThePurseHasPaidTheSaleMeanwhile`, `ledger.TestACancelledRefundPaysTheSaleIfTheOtherPaymentWasRefundedToo`

## How it showed

A tester of the core found it, as a lead. A trader refunded home's payment, the buyer's purse paid the sale, and the trader cancelled the refund. He held both payments.
If he had refunded the purse's too, he held home's, and the sale could still be paid again.

## What caused it

[A sale counts as unpaid once its refund is made](a-refunded-sale-turned-its-other-payment-away.md), but a refund to another region can come back. By then the sale's row named only the second payment.

## How it was fixed

The ledger remembers the sale of an import whose place another payment has taken. If its refund is cancelled or stranded while the other payment stands, it leaves again at once.
If the other has gone too, the first pays the sale again. A refund that its destination turns down, as one that cannot hold the money does, stays with the trader, who can see that.

## What it cost

A trader cannot cancel a refund once the sale has been paid again. The store has a new table, with a row for each such sale.
