# The deep audit passed a recall of almost any amount

- Kind: weak check
- State: fixed
- Test: `audit.TestARecallThatLeavesMoreOrLessThanTheLaterLoadsIsFound`

## How it showed

A ledger that was made to misremember a later load left too much or too little in a recalled purse, and the deep audit found nothing.

## What caused it

When recalls began to leave later loads, the audit was loosened to let them leave anything up to all that loads had ever brought.

## How it was fixed

The audit works out for each request which credited loads were made after it, and demands that a recall leaves just those.

## What it cost

The audit keeps five numbers for each recall.
