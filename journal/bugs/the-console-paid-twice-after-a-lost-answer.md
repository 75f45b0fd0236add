# The console paid twice after a lost answer

- Kind: lost data
- State: fixed
- Test: `web.TestOnePaymentWhoseAnswerIsLostIsMadeOnce`, `web.TestARequestForMoneyBackWhoseAnswerIsLostIsSentOnce`

## How it showed

A model acting as a tester lost the answer to *One payment* on real nodes. The page said "To go on is safe: no row is paid twice", and going on paid twice.

## What caused it

The page planned the payment afresh, as a new run. It was then similar to itself, and the way on was a button called "Not paid yet". A request for money back was signed afresh at each press.

## How it was fixed

One press keeps its signed orders until each has a receipt. Meanwhile the only button sends the same bytes. A single payment that is like an earlier one now asks whether it is a second.

## What it cost

An order that is turned away with no receipt, as behind a fence, is also said to be in doubt.
