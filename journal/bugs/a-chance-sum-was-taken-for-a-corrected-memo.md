# A sum that another payroll had by chance was not paid

- Kind: wrong answer
- State: fixed
- Test: `payroll.TestAnotherNameAsksForSixDaysAndThenIsAnotherPayroll`

## How it showed

The outside check's `payrolls`, with seed 761406000, broke promise 81. One row of 70 was called "paid under another memo", and `--resume` left it out and exited 0. Its payee had had the same sum from another payroll.

## What caused it

A file is taken for a corrected one if it repeats most of an earlier payroll's sums. But that payroll's length counted only its payments to this file's payees. With one payee in common, one equal sum was all of it.

## How it was fixed

One sum in common is chance, if both payrolls have two other payments.

At first the length counted all of the earlier payroll's payments. A second reader showed that this paid twice when every memo was corrected and a few payees had changed.

## What it cost

One row is paid twice if every memo has changed, and none of the other payments, two or more, is still in the file with its payee and amount.
Two or more sums in common by chance can still be held back. They are listed, and `--period` pays them.

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
