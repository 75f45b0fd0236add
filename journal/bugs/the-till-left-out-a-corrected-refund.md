# The till left out a refund that a correction booked

- Kind: wrong answer
- State: fixed
- Test: `web.TestThePagesReadWhatACorrectionBooks`

## How it showed

A model acting as a tester had a restore forget a refund abroad. After its correction, Past sales said Refunded 0.00, and offered to refund the sale.

## What caused it

The till read only `refunds`. A corrected line names its payment in `about`.

## How it was fixed

The till finds that payment in the history. Closings remember refunds as they do sales, so that one is not closed twice.

## What it cost

Each such line costs a search of up to 50,000 lines. If the sale is not found, or the balance did not cover the charge, the refund or its rest counts as other money.
