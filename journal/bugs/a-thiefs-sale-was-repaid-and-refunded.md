# A thief's payment of a sale was repaid, and then refunded by a correction

- Kind: lost data
- State: fixed
- Test: `audit.TestAMemberWhoWorksWithAThiefGainsNothing`

## How it showed

A tester of a5843fe5 found it, on real nodes. A thief's key paid Cai's code on Holm from Ada's purse on a third island, and the cooperative repaid the purse. Holm forgot that payment, and Ada paid the code from home.
Holm's correction then refunded the thief's payment, and the purse held 55 of its 40.

## What caused it

Holm's correction sent the money back, and knew nothing of a repayment in another region.

## How it was fixed

The refund by a correction was removed, and [the bug that it had fixed](two-other-regions-pay-one-sale-across-a-restore.md) is open again.

## What it cost

That bug.
