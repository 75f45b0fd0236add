# A sale that had been given back still turned its other payment away

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestASaleThatTheShopHasGivenBackIsPaidByTheOtherPayment`, `ledger.TestASaleStaysPaidIfItsRefundComesBack`, `audit.TestASaleWhosePaymentACorrectionTookBackCanBePaid`

## How it showed

In an independent review. A buyer paid from home and from a purse, and the trader refunded the purse's payment. Home's then arrived, and was sent back as already paid. She had the goods and all her money.
After a fork, a correction took a sale's payment back from the trader, and the buyer's purse was still told that it had been paid.

## What caused it

The payee's ledger noted [that a sale had been paid](home-and-purse-both-pay-in-a-split.md), and never asked whether it still was.

## How it was fixed

The row names the payment. The sale is paid while refunds and corrections have left the payee any of that.

## What it cost

A buyer who paid twice, and returns the goods before home's payment arrives, must ask for that one back too.
