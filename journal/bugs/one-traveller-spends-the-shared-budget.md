# One traveller spends the budget that all his region's purses share

- Kind: security
- State: fixed
- Test: `replica.TestOneTravellerCannotMakeTheOthersOfHisRegionWait`, `replica.TestTheReserveForLightPursesRunsOutToo`, `node.TestOneRegionsPursesShareABudgetThatHoldsUpNobodyElse`

## How it showed

While disks were low, one purse wrote all that it might, and then a purse from the same region that had written nothing had to wait. While disks have room it takes two.

## What caused it

All of one region's purses draw on one budget, and the first to come use it up.

## How it was fixed

Beside the shared budget there is a reserve of the same size. Once the first is spent, the reserve takes single payments, one at a time, from purses that have written less than 64 KiB lately.
One purse can draw under 200 bytes a second from it. To empty it takes over a thousand purses, or six for days while that region's budgets are small. What the reserve lets in counts against
the shared budget too, so a captured region gains one budget's worth, once.

## What it cost

While the shared budget is spent, a traveller's other orders still wait, and a second payment that is sent before the first is answered is told "busy".
