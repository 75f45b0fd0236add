# A webhook left a standing payment forgotten

- Kind: wrong answer
- State: fixed
- Test: `webhook.TestALineThatReturnsWhileItIsTakenBackEndsAsStanding`

## How it showed

A model acting as a tester stopped the forwarder after the shop had saved `line.forgotten`. A second restore brought the payment back, and the shop was never told.

## What caused it

The forwarder sent that event before it wrote anything down.

## How it was fixed

It first writes down that it is taking the line back, and finishes that after any restart. A line that has returned then goes under a new id.

## What it cost

One more sync for each forgotten line.
