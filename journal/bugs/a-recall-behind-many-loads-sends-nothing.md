# A recall that more than 64 loads had overtaken sent nothing

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestARecallIsHonouredHoweverManyLoadsOvertookIt`, `ledger.TestARecallLeavesJustTheLaterLoadsWhereverItFallsAmongThem`

## How it showed

Ada asked for her purse of 10 home, and then loaded it 65 times. The loads arrived first. The 10 stayed in the purse, and nothing told her so.

## What caused it

A recall leaves the later loads in the purse, and so must add them up. It read at most 64, so that no peer could make one record cost without bound.
One running total would not do, since loads come in any order and each recall begins at another.

## How it was fixed

Each purse keeps those loads in a Fenwick tree of partial sums. A recall reads at most 64 rows of it, however many loads there were, and still takes
effect in one entry. The deep audit is unchanged: it always asked for the exact sum.

## What it cost

A load that overtakes control updates one row for each bit that is set in its index plus one, where it wrote a single row. That is about ten after a
million exports, and never more than 64. The rows have new keys.
