# A payroll whose every sum and memo is corrected is paid again

- Kind: lost data
- State: fixed
- Test: `payroll.TestACorrectedRowIsNeitherPaidAgainNorCalledPaid`

## How it showed

A tester changed every sum and every memo of a paid file. All its rows were due again, with no question.

## What caused it

The file shares only its payees with the paid one. So does any new payroll for the same crew.

## What was tried

Nothing was built. Asking whenever a payee comes again would stop nearly every payroll that names no period. See [similar rows](../similar-rows.md).

## How it was fixed

The payer [names the run](../payroll-runs.md). Within one, a payment that is no row of the file holds its payee's other rows for a person, whatever was corrected.

## What it cost

Every payroll needs a name. If that is corrected too, the file is [another payroll](a-payroll-under-a-second-name-is-paid-again.md).
