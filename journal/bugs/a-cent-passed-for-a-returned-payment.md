# A cent passed for a returned payment

- Kind: wrong answer
- State: fixed
- Test: `mistakes.txtar`, `web.TestTheMemoOfAReturnDoesNotMakeACentOne`

## How it showed

A model acting as a tester found it. The payee of a mistaken 120.00 paid 0.01 with the memo of a return, and `mistake ask` said that the payment had been returned.

## What caused it

The command and the wallet believed the memo.

## How it was fixed

A return must be a refund, and with that payee's other refunds must reach the amount. Only the payer's own memo counts as her request.

## What it cost

The payer's line need not say what it refunds. So a true refund of another payment can make up the sum.
