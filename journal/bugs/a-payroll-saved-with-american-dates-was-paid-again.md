# A payroll saved with American dates was paid again

- Kind: wrong answer
- State: fixed
- Test: `payroll.TestACorrectedRowIsNeitherPaidAgainNorCalledPaid`

## How it showed

On the demo, a file whose memos were `2027-01-08` was paid. With them written `1/8/2027`, as a spreadsheet set to the United States saves them, it was paid again with no warning.

## What caused it

A date that ends in its year was always read day first. So the file seemed to name another period, August. Even `12/31/2026` was read so.

## How it was fixed

Such a date is read both ways. Two memos name different periods only if they do under every reading.

## What it cost

The same wages dated `4/3/2031` and then `3/4/2031` are held back until they are given a period.

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
