# After a rollback the wallet had no note of a request to return

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillKnowsLostLinesFromThoseThatTookTheirNumbers`

## How it showed

A model acting as a tester rolled a region back and asked for a payment back. The payee's first screen said nothing.

## What caused it

The wallet skipped every line up to a number that it had seen.

## How it was fixed

It keeps the identity of that line too, and looks afresh if the line is gone or another.

## What it cost

One read when that line is not among those held. After a rollback, a request that was answered with *Keep it* shows again.
