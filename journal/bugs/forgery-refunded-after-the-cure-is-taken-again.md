# A forged payment that is given back after the cure is taken again

- Kind: lost data
- State: fixed
- Test: `audit.TestAMemberIsNotChargedForAForgedPaymentThatSheGaveBackAfterTheCure`, `audit.TestAForgedPaymentThatIsRefundedAfterTheCureLeavesItsPayeeAsSheWas`, `audit.TestAForgeryRefundedInPartBeforeARestoreAndInPartAfterIsNotTakenAgain`

## How it showed

Cai refunded a forged payment of 80 between the cure and the corrections. The correction then took 80 of her own.

## What caused it

Confirmations list only closed generations, so the draft cannot see that refund.

## How it was fixed

The draft no longer counts refunds. The ledger does, as it makes the correction, so a refund made after the draft is spared too. If a spared refund
comes back it is taken at once, and the booked loss shrinks. If a restore forgot a refund, its charge is spared as far as the payment was taken back.

## What it cost

A row for each corrected forgery. A draft shows the most that will be taken, and no longer the exact sum.
