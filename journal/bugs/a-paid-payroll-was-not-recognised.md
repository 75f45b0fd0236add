# A paid payroll was paid again under its id, with its period respelt, or after wrong clocks

- Kind: lost data
- State: fixed
- Test: `again.txtar`, `payroll.TestAnotherNameAsksForSixDaysAndThenIsAnotherPayroll`, `payroll.TestACorrectedRowIsNeitherPaidAgainNorCalledPaid`, `payroll.TestLastYearsNameIsRefusedAndNotShownAsPaid`

## How it showed

A model acting as a tester had a file paid twice in four ways: by a second treasurer under the same `--id`, as `January 2027` and then `2027-01`, with a late row's memo corrected, and after clocks had been 500 days ahead.

## What caused it

Paid rows were recognised by their memos, within a window of dates. `--id` made the rows that it had paid count as due, and each treasurer has ids of his own.

## How it was fixed

The ledger lists each [run's](../payroll-runs.md) payments. `--id` gets the first receipt and sends nothing. The same rows under another name are held for six days.

The tester's scripts were run again with `--run` added. It took the place of `--period`.

## What it cost

Whoever pays one payee the same sum or memo twice in six days, in two runs, must say so.
