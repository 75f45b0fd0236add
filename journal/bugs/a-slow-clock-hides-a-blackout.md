# One slow clock of three hid a blackout, and a late order was taken

- Kind: wrong answer
- State: fixed
- Test: `consensus.TestADeadlinePassesInABlackoutThoughOneOfThreeClocksIsSlow`, `cli.TestScripts/slow_clock`

## How it showed

A model acting as a tester brought three nodes back after a blackout, one with a slow clock. An order that was past its deadline by the wall was taken.

## What caused it

The date jumps only when three clocks agree. Until then it goes on from where it stopped.
Two right clocks and a slow one, after a day, read just as one right clock and two fast ones do after a second. So no rule for the date can serve both.

## How it was fixed

From level 4, a leader that has not seen three clocks bear the date out since it started [begins a new era](../late-orders.md#deadlines-after-a-blackout). Orders that name an earlier one expire.

## What it cost

An order that was not yet overdue expires too. Drafts are spared, and an order that names no era cannot be told from a new one, so [those are still judged by the late date](a-hidden-blackout-spares-what-names-no-era.md).
