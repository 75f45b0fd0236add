# A corrected payroll of the last release can be paid again

- Kind: lost data
- State: open
- Test: `payroll.TestAnOldPayrollIsNotPaidAgainWithMostMemosCorrected`

## How it showed

A model acting as a tester had 5bbbacc2 pay wages with no period, and then a bonus. A week after the upgrade it corrected two of the three memos, and ran the file under a name. Both rows were paid again. 5bbbacc2 pays them once.

## What caused it

A payroll of level 2 is in no run. The planner suspects one only if it was the last, or has half of the file's memos.

## What was tried

Those two rules closed the likelier cases. To suspect every old payroll that shares one row was weighed, and not built.
A standing row would then bring in last month's wages, and to skip them would leave people unpaid. Left to try: the treasurer names the old payroll that a run continues.

## Known issue

It is in [the limits](../../docs/limits.md#known-issues).
