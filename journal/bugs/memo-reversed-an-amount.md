# A memo reversed the amount beside it

- Kind: wrong answer
- State: fixed
- Test: `web.TestAMemoDoesNotReverseTheSumRefundedBesideIt`

## How it showed

A payer's memo made the till show "90.10 refunded" from right to left.

## What caused it

The memo closed the isolate that it had been put in, and then overrode the direction of the rest of the line.

## How it was fixed

The one function that makes text for the pages drops the characters that embed, override or isolate a direction, or end a paragraph.

## What it cost

Text that relies on those characters is laid out by its letters alone.
