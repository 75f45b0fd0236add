# A payroll whose every sum and memo is corrected is paid again

- Kind: lost data
- State: open
- Test: `payroll.TestAFileIsNotPaidAgainWithEverySumAndMemoCorrected`

## How it showed

A tester changed every sum and every memo of a paid file. All its rows were due again, with no question.

## What caused it

The file shares only its payees with the paid one. So does any new payroll for the same crew.

## What was tried

Nothing was built. Asking whenever a payee comes again would stop nearly every payroll that names no period. See [similar rows](../similar-rows.md).

## Known issue

A file with no sum and no memo in common with a paid one is a new payroll. To correct a paid file, pay only the differences.
