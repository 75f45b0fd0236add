# A resumed payroll was called refused on a retry

- Kind: wrong answer
- State: fixed
- Test: `again.txtar`

## How it showed

A model acting as a tester ran `payroll --resume --id X` twice. The first paid the rest of the file, and the second said "payment refused".

## What caused it

A retry was built from all the rows, though the first order had only those that were due. So its id conflicted.

## How it was fixed

A retry leaves out the rows that other orders paid, and those that are skipped.

## What it cost

Nothing.

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
