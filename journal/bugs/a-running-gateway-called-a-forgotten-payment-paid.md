# A running gateway called a forgotten payment paid

- Kind: wrong answer
- State: fixed
- Test: `ussd.TestAGatewayThatHasNotHeardOfARestoreDoesNotCallAForgottenPaymentPaid`

## How it showed

A tester, a model, restored a region while its gateway ran on. The phone said "Last: Paid" of a payment that the restore forgot.

## What caused it

The gateway did not read a local payment again while its own charter, which was stale, had that payment's generation.

## How it was fixed

It always reads a recent payment again.

## What it cost

One read for each screen, for an hour after a payment. In that hour the menu needs the region to answer.
