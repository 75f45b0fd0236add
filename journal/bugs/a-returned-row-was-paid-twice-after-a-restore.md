# A row that had come back was paid twice after a restore

- Kind: lost data
- State: fixed
- Test: `payroll.TestRowsAbroadAreInDoubtSoonAfterARestore`

## How it showed

A model acting as a tester cancelled a row abroad, made a backup, and paid the row with `--resume`. After a restore `--resume` paid it again, with no warning.

## What caused it

The doubt after a restore covered only rows in the state `due`, though a run pays `returned` ones too.

## How it was fixed

It covers every row that a run would pay.

## What it cost

Such a row needs `--checked-abroad`, as the manual said.

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
