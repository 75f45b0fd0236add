# One slow clock of three hides a blackout, and a late order is taken

- Kind: wrong answer
- State: open
- Test: `clock.TestADeadlinePassesInABlackoutThoughOneOfThreeClocksIsSlow`

## How it showed

A model acting as a tester brought three nodes back after a blackout, one with a slow clock. An order that was past its deadline by the wall was taken.

## What caused it

The date jumps only when three clocks agree. Until then it goes on from where it stopped.

## What was tried

Two right clocks and a slow one, after a day, read just as one right clock and two fast ones do after a second. So no rule for the date can serve both. Two others were weighed, and neither was built:

- Turn an order away while two clocks call it late. Two fast clocks would then stop every wallet's payments for as long as two nodes are down.
- Begin a new era at each start that three clocks do not bear out. That would expire the orders that name an era, and no others. It changes the log's stamps, so it needs a level.

## Known issue

Until three clocks agree, deadlines are late by the length of the blackout. The order is still paid only once.
