# A refund was charged though its payment went back to the payer

- Kind: wrong answer
- State: fixed
- Test: `audit.TestARefundIsUndoneIfItsPaymentGoesBackToThePayer`, `audit.TestNothingIsHeldTwiceWhileAPayeeAwaitsHerRefundOfAPaymentThatHadGoneBack`, `audit.TestAPayeeGainsNothingIfHerRefundOfAPaymentThatHadGoneBackReturns`

## How it showed

A developer suspected it, and a test bore that out. Ada paid Cai 15, and Cai gave back 5. Ada's region got the refund but not the outcome, and Cai's then forgot both. The 15 went back to Ada as stranded,
and a correction charged Cai the 5.

She was as short if a forgotten history had refused the payment, and she refunded some of it before the correction took it all back.

## What caused it

Each export was corrected by itself, though a refund means nothing once its payment is undone.

## How it was fixed

The comparison of two confirmations looks up the payment of each forgotten refund. If that ends with its payer, the payer's region takes the refund back, and the payee is not charged.

A correction that takes back a refused payment spares what has been refunded of it, as one for a forgery does. If that refund returns, it is taken then.

## What it cost

The payer's region may have corrections to make though it lost nothing. They need `--unproved` until the payment is back. Its pages are read once more if a refund was forgotten.
Where the payee's region remembers the refund, the payer kept it, and it was booked as held twice. That was [a bug](a-refund-of-a-payment-that-had-gone-back-made-money.md).
