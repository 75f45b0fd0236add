# A forged payment that its payee had given back was taken from her again

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAMemberIsNotChargedForAForgedPaymentThatSheGaveBack`, `audit.TestAMemberIsNotChargedTwiceForAForgeryWhoseRefundWasForgotten`

## How it showed

A thief forged a payment of 80 to Cai, who had not expected it and refunded it. After the cure the correction took 80 of her own, the
account that the thief had named kept the refund, and the audit was exact.

## What caused it

Only a purse's spending was spared. Any other payee was charged the whole forgery.

## How it was fixed

The two confirmations list the payee's refunds, and whether each arrived. Those that did count as spent, and are booked as held twice.

The first fix missed a refund that a restore of the payee's region had forgotten. She was charged for that refund, and for the forgery too. It is now
taken from the books of the region that credited it.

## What it cost

Where there are forgeries, `corrections` reads the trade in the other direction once more. What was refunded stays with whoever got it.
