# A payroll whose period is corrected is paid again

- Kind: lost data
- State: fixed
- Test: `payroll.TestACorrectedRowIsNeitherPaidAgainNorCalledPaid`

## How it showed

A file of "Wages April" and "Hire" is paid. With April corrected to May, both rows are paid again, even with only `--yes`.

## What caused it

The corrected file and next month's are the same bytes, and next month's must be paid with no question.

## What was tried

Believing only `--period` refuses an ordinary week's file, whose memos plainly say which week it is. Asking when two periods are paid close together would stop a clerk who is catching up.
[The other guesses were removed](../similar-rows.md), and this one was narrowed.

## How it was fixed

The payer [names the run](../payroll-runs.md). Within one, a payment that is no row of the file holds its payee's other rows for a person, whatever was corrected.

## What it cost

Every payroll needs a name. If that is corrected too, the file is [another payroll](a-payroll-under-a-second-name-is-paid-again.md).
