# A saved or sleeping payroll was paid again after a colleague had finished it

- Kind: lost data
- State: fixed
- Test: `payroll.TestASavedOrderPaysNothingOnceAColleagueHasPaid`, `payroll.TestAnOrderInDoubtMayLandAtAnyMomentOfTheNextRun`, `payroll.TestAPayrollThatLevel2HalfPaidIsFinishedOnce`

## How it showed

A model acting as a tester killed or suspended a payroll, and finished it with another key, with an amended file, or by a proposal. `resend`, or waking the first command, paid the rows again.

## What caused it

Only equal ids kept two orders from both being paid. An id followed from the file and the key, and a proposal's was another.

## How it was fixed

An order states what [its run](../payroll-runs.md) and its payer have paid, and the ledger refuses it if that has changed.

The tester's scripts were run again with `--run` added. The sleeping one was also run with 3,000 rows, since its 800 are now one order.

## What it cost

A new kind of order, at level 3. Below that level this release pays no payroll, and from it the last release pays none.
