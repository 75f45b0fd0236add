# A standing row that was once paid by itself was left out of later weeks

- Kind: wrong answer
- State: fixed
- Test: `payroll.TestAnotherNameAsksForSixDaysAndThenIsAnotherPayroll`

## How it showed

A clerk forgets "Nets" in week 3, adds it, and pays it with `--resume`. In week 4's file that row then showed as paid, and `--resume` left it out and exited 0. That would have gone on for 400 days.

## What caused it

The order that paid the row alone named no period. So it differed from no week, and passed for part of every one.

## How it was fixed

In a dated file, an undated row is paid only if its payroll shared the period, or had this very file's ids. Otherwise it is [similar](../similar-rows.md), and the clerk is asked.

## What it cost

She is asked each week while that payment is within the 400 days, unless she uses `--period` or dates the row.

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
