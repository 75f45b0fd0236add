# One stray month left standing rows unpaid

- Kind: wrong answer
- State: fixed
- Test: `payroll.TestAnotherNameAsksForSixDaysAndThenIsAnotherPayroll`

## How it showed

A model acting as a tester added `Overtime April` to May's payroll. Its undated allowance then showed as paid, and no answer would pay it. A worker called Jan did the same.

## What caused it

One period in common made two payrolls the same period.

## How it was fixed

If their periods are not all the same, and each has a dated row that the other lacks, an unchanged undated row is similar. So the run stops and asks.

At first one changed dated row was enough, and a second tester had a paid row offered again. Now most must differ. If two months each name the other, the row is still called paid.

## What it cost

One more question, which an edited file of the same period may get too.

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
