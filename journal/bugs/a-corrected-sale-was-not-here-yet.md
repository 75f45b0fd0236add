# The list of awaited sales said "Not here yet" of one that a correction had credited

- Kind: wrong answer
- State: fixed
- Test: `web.TestThePagesReadWhatACorrectionBooks`

## How it showed

A model acting as a tester restored a region after an awaited sale had arrived, and corrected it. The list said "Not here yet" for good.

## What caused it

The list matches by memo, which a correction lacks.

## How it was fixed

It has the doubts of the sale's own screen: "May have arrived" after a correction of that amount, and otherwise "Ledger restored".

## What it cost

It cannot say Arrived, since a correction does not name its sale.
