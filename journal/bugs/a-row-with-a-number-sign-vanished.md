# A row that began with a number sign vanished

- Kind: wrong answer
- State: fixed
- Test: `sheet.TestARowThatBeginsWithANumberSignIsNotPassedOver`

## How it showed

A model acting as a tester ran a payroll whose first column was the member. The row of `# 42 Ann Berg` was in no preview or fault, and the run exited 0 without it.

## What caused it

Every line that began with `#` and a space was a comment.

## How it was fixed

If a file's first column is not the address or key, a comment that has one in a later cell is refused by its line. That holds for every table.

## What it cost

In such a file a row cannot be commented out. It must be deleted.
