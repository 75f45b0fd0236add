# A refund was refused because another history's payment had come back

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAForgottenPaymentCanBeRefundedThoughAnotherWithItsIndexCameBack`

## How it showed

A tester of the day's fixes found it on real nodes. Ada paid Cai 15, and Skerry was rolled back unnoticed. Ben's payment took the same index, was stranded by the restart, and came back.
Cai's refund of 5 to Ada was then refused, with the reason that the payment had gone back already. It had not. No money was lost.

## What caused it

The payer's region [noted a payment that came back](a-refund-of-a-payment-that-had-gone-back-made-money.md) by its index alone.

## How it was fixed

The row holds the payment's mark, and only a refund that names that mark is refused. The deep audit checks the mark.

## What it cost

Each payment that comes back takes a root of its stream to be worked out, in the ledger and in the deep audit. Its row is a few bytes longer, and is part of format 11 of the store.
