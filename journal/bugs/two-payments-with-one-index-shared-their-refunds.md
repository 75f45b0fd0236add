# Two payments with one index shared their refunds

- Kind: wrong answer
- State: fixed
- Test: `audit.TestASaleStaysPaidWhenAForgeryWithItsIndexIsTakenBack`, `audit.TestAForgottenRefundIsChargedThoughAForgeryHadItsPaymentsIndex`, `audit.TestAForgottenRefundOfAForgeryIsNotCountedAgainstAnothersPaymentWithItsIndex`

## How it showed

In an independent review. Holm was rolled back and forgot a sale that Ada had paid, and a thief with Skerry's keys then paid the same trader under the same index. The corrections credited the one and took back the other.
The sale then counted as unpaid, and Ada's purse paid it again. If the trader had refunded some of the true payment, that was never charged, and was booked as a loss.

## What caused it

What is refunded or taken back of a payment was summed under its index, and two histories can use one index.

## How it was fixed

A payment that a correction credits is summed apart, if the books have imported another under its index. A forgotten refund names no mark, and is counted against the forgotten payment if it went to that one's payer. The deep audit does the same.

At first it was counted so whoever it went to. A second review showed that a trader who gave back the forgery, in a history that was then lost too, paid for that twice.
She still did if the thief named the true payer. [Now a refund names its payment's mark](a-forgotten-refund-of-a-forgery-can-cost-its-payee.md), and every payment is summed under its index and mark.

## What it cost

A correction reads a few more rows.
