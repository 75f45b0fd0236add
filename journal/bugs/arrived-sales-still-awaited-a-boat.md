# Sales whose money had arrived still counted as awaiting a boat

- Kind: wrong answer
- State: fixed
- Test: `web.TestOnlySalesWhoseMoneyHasNotComeCountAsAwaitingABoat`

## How it showed

A model acting as a tester listed three sales and landed two. The till said "Awaiting a boat: 3".

## What caused it

The button gave the list's length.

## How it was fixed

It counts by the same rule as the list, and says "checking" while it cannot tell.

## What it cost

The first screen reads the history back to the oldest sale on the list.
