# A correction refunded a sale's only lasting payment

- Kind: lost data
- State: fixed
- Test: `audit.TestATraderKeepsACorrectedSaleWhoseOtherPaymentLaterProvesForged`, `audit.TestATraderKeepsACorrectedSaleWhoseOtherPaymentIsLaterLost`

## How it showed

A tester of a5843fe5 found it, on real nodes. Holm forgot that Ada had paid Cai's code, took a second payment of it from a third island, and refunded the first as it corrected it.
The second then proved to be a forgery, or went back to its payer after another restore. Cai had neither, and both audits passed.

## What caused it

The correction took any import of the open generation for final, though the next cure or restore closes that generation.

## How it was fixed

The refund by a correction was removed, and [the bug that it had fixed](two-other-regions-pay-one-sale-across-a-restore.md) is open again.

## What it cost

That bug. No credit for a sale waits for a third region's confirmation any more.
