# A refunded sale's new code was called just paid

- Kind: wrong answer
- State: fixed
- Test: `ussd.TestANewCodeRepeatsNoPaymentThatWasRefundedInFull`

## How it showed

A tester, a model, found that a plain phone says "You have JUST PAID" of a new code, after the shop has refunded the last.

## What caused it

The warning compared only the payee and the amount.

## How it was fixed

It is left out if the last payment has been refunded in full.

## What it cost

Two more reads for an offer that is like the last payment.
