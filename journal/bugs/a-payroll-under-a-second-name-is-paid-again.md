# A payroll is paid again under a second name, after six days

- Kind: lost data
- State: limit
- Test: `payroll.TestAPayrollIsNotPaidAgainUnderASecondName`

## How it showed

A model acting as a tester foresaw it in the design of [named runs](../payroll-runs.md). A file is paid as `May`, and a week later as `2031-05`.

## What caused it

Only its name says which payroll a file is.

## What was tried

Case and punctuation are ignored in a name. For six days the same rows under another name are held for a person. A new run is announced beside the account's latest names.

## Why no fix is possible

Unchanged weekly wages are the same file under a new name, a week later.

## Known issue

It cannot be told from next week's. Keep a run's name when you resume or correct it.
