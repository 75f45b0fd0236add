# Next week's wages were taken for a corrected memo

- Kind: wrong answer
- State: fixed
- Test: `payroll.TestAnotherNameAsksForSixDaysAndThenIsAnotherPayroll`

## How it showed

A treasurer paid a file of "Wages 7 May", and then the same sums as "Wages 14 May". Every row was said to be paid under another memo. With `--resume` the command paid nothing, and exited 0.

## What caused it

[The fix for corrected memos](a-payroll-with-every-memo-corrected-is-paid-again.md) pays the same sums again only for another period. It read a day in `2031-05-07`, but not beside a month's name, so both files were May's.

## How it was fixed

A day before or after a month's name now tells two periods apart. It does not make a file another period's, so an unchanged row beside "May 20 hours" is not paid again when that becomes "May 21 hours".

## What it cost

A payroll whose every memo is corrected from 7 May to 8 May is paid again, as one corrected from April to May is.

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
