# A refund form that was open across a rollback paid another buyer

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillKnowsLostLinesFromThoseThatTookTheirNumbers`

## How it showed

A model acting as a tester left a refund form open while every node was rolled back. It paid the buyer who now had the line's number, and named the first.

## What caused it

The form pinned only the generation, which a rollback keeps.

## How it was fixed

The till and the wallet read the line again at the press, and send nothing if it is another.

## What it cost

Two reads before each refund, so none can be given while the region is silent. [A refund in doubt, and the console's *Return it*,](a-refund-in-doubt-outlived-a-rollback.md) were fixed later.
