# A corrected payroll of the last release was paid again

- Kind: lost data
- State: fixed
- Test: `payroll.TestAnOldPayrollIsNotPaidAgainWithMostMemosCorrected`, `payroll.TestAnyPayrollWithNoNameHoldsItsPayeesForNinetyDays`

## How it showed

A model acting as a tester had 5bbbacc2 pay wages with no period, and then a bonus. A week after the upgrade it corrected two of the three memos, and ran the file under a name. Both rows were paid again. 5bbbacc2 pays them once.

## What caused it

A payroll of level 2 is in no run. The planner suspected one only if it was the last, or had half of the file's memos.

## How it was fixed

That guess is gone. Any such payroll holds its payees' rows for 90 days.
One that was paid under `--id` looks like any batch, and a proposed row abroad like any proposal. Holding those by payee was tried, and the demo's welcome payments then held every first payroll. [Only those from before level 3](an-old-payroll-with-no-mark-was-paid-again.md) are held so.

## What it cost

Runs ask for 90 days after the last nameless payroll. Last month's also holds the unpaid half of this month's, which `--similar skip` would leave unpaid. The manual now says to delete the paid rows.
