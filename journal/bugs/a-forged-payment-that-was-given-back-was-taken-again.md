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

At first the draft counted the refunds that the two confirmations list. That missed one that a restore had forgotten, and then any made after the cure.
Now the ledger spares them itself, as it makes the correction, and books them as held twice.

## What it cost

What was refunded stays with whoever got it.
