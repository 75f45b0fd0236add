# Paid named the buyer who had been refunded

- Kind: wrong answer
- State: fixed
- Test: `web.TestPaidNamesTheBuyerWhosePaymentStands`

## How it showed

A model acting as a tester had two buyers pay one code, and refunded the first. Paid still named the first.

## What caused it

The screen showed the first payment.

## How it was fixed

It shows the one of which least has been refunded.

## What it cost

Nothing.
