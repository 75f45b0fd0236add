# A restore can double the charter's cap on inflow

- Kind: security
- State: open
- Test: `audit.TestTheChartersCapThatALostHistoryFilledIsNotFilledAgain`

## How it showed

A model acting as a tester found it. Under a cap of 100.00 a region took 100.00, was restored from before that, and took 100.00 more. The correction then credited the first.

## What caused it

The count under the charter's cap stands as the backup has it, until the corrections come.

## What was tried

Nothing was built. [To count that cap as full](../caps.md), as a pair's own is, would stop all inflow until the trustees renewed it. To hold a peer's imports until its trade is reconciled would close it, at the cost of that wait after every restore.

## Known issue

Book the corrections before the fence is lifted, and the count is right.
