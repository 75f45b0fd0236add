# A row whose memo was corrected was paid twice

- Kind: wrong answer
- State: fixed
- Test: `payroll.TestACorrectedRowIsNeitherPaidAgainNorCalledPaid`

## How it showed

A file was paid, one memo was corrected, and the file was run again. It was refused with a hint to `--resume`, which paid that row a second time.

## What caused it

A row was known by its payee and memo, so one with another memo was a new payment.

## How it was fixed

A row is held back if its payee had the same amount in the last 90 days, under a memo that the file no longer has, in a payroll that shares a row with the file and is not another period's.

## What it cost

The next invoice of the same amount is held back too, if it takes the last one's place in a file that still has paid rows. It can be paid from a file of its own.
A row whose amount and memo have both changed is a new payment. [So, for a while, was a file with every memo corrected](a-payroll-with-every-memo-corrected-is-paid-again.md).

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
