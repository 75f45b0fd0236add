# A payroll's unpaid rows were shown as paid

- Kind: wrong answer
- State: fixed
- Test: `payroll.TestAnotherNameAsksForSixDaysAndThenIsAnotherPayroll`, `payroll.TestLastYearsNameIsRefusedAndNotShownAsPaid`, `payroll.TestARowThatCameBackIsDueUnaskedOnlyIfNobodyChoseThat`, `payroll.TestALateRowEndsNoProposal`

## How it showed

A model acting as a tester saw `--resume` pass over a rent in each later month, and over next year's "Wages March". A row that had been given back, or only proposed, was called paid.

## What caused it

Which payroll a payment belonged to was guessed from memos. The payer's history does not say which payment a refund is for.

## How it was fixed

A row is paid only if its own [run](../payroll-runs.md) has that very payment, and the payee has not given it all back. A run's name is refused after 90 days. An earlier payment is shown with its state.

The tester's scripts were run again with `--run` added.

## What it cost

A refunded or cancelled row holds its file until a person says whether it is owed.
