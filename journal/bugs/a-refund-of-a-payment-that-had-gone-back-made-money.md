# A refund of a payment that had gone back made money

- Kind: lost data
- State: fixed
- Test: `audit.TestARefundOfAPaymentThatHasGoneBackIsRefused`, `audit.TestAPaymentCanBeRefundedOnceItsForgedReturnIsUndone`

## How it showed

A tester of the day's fixes found it on real nodes. Holm refused Ada's 15, and she had it back. Holm was rolled back and credited the same drive, and Cai refunded the 15.
Skerry credited that too, so Ada ended with 115, and the supply was 15 too large. The draft said "Take 15.00" from Cai, and took nothing.

## What caused it

The payer's region held a refund only to the earlier refunds of its payment, and did not ask whether the payment itself had come back.
[The correction spares](a-refund-was-charged-though-its-payment-went-back.md) what the payee has refunded, so nobody paid for it.

## How it was fixed

The payer's region notes each payment that comes back, and refuses its refunds as `already_refunded`. They return to the payee, and the correction takes the whole payment.
Once a correction has charged the payer, as it does for a forged return, refunds are credited again. The deep audit checks both. A draft now says that what has been refunded is not taken.

A refund that arrives before the refusal [was still held twice](a-refund-that-overtakes-a-refusal-is-held-twice.md).

## What it cost

A row for each payment that comes back, kept for ever, and one more read for each refund from abroad. The table is part of format 11 of the store.
Until the corrections are made, a true refund is refused if its payment's return was forged. It can be made again afterwards.
