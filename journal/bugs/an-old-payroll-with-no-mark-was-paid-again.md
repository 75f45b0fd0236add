# A payroll of the last release with no mark was paid again once corrected

- Kind: lost data
- State: fixed
- Test: `payroll.TestAnOldPayrollWithNoMarkHoldsRowsWhoseAmountAndMemoAreCorrected`, `payroll.TestAnOldProposedRowAbroadHoldsItsPayee`, `payroll.TestAnOldSavedPayrollIsNotPaidAfterARunThatCorrectedEverySum`

## How it showed

A model acting as a tester paid a file with 5bbbacc2's `payroll --id`, upgraded, corrected each amount and memo, and ran it. Every row was paid again with no question.
So was a row that had been proposed for another region. And a saved payroll was paid after a run that had changed all its sums.

## What caused it

Such an order looks like any batch or proposal. [To hold the payees of them all](a-corrected-payroll-of-the-last-release-is-paid-again.md) had made every funded account's first payroll ask.

## How it was fixed

They are told apart by time. A run's page says when the region activated level 3. Any batch or proposal from before then, or from the week after in which it could be approved, holds its payees for 90 days.
For three hours after the activation, which outlasts a default deadline, the ledger refuses a batch that pays any payee of a recent run.

## What it cost

A program's batches from around the upgrade raise questions too, and in those three hours one may be refused as `needs_run`. [A payroll of one row](an-old-payroll-can-pass-for-a-payment-by-hand.md) is still not known for one.
