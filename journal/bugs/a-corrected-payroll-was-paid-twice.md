# A payroll whose amounts were corrected was paid twice

- Kind: wrong answer
- State: fixed
- Test: `payroll.TestACorrectedRowIsNeitherPaidAgainNorCalledPaid`

## How it showed

A clerk paid "Wages May", raised every amount by 1.00, and ran the file again. Everyone was paid in full a second time, with no warning.

## What caused it

A row was known by its payee, memo and amount together, so no corrected row matched.

## How it was fixed

A row is held back if its payee was paid another amount in the last 90 days, under the same memo, and that memo names a period.

## What it cost

Whoever pays weekly under the month's name must add `--period`. A row whose memo names no period was [still paid again](an-undated-corrected-row-was-paid-twice.md).

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
