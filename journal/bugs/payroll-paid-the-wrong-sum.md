# A payroll paid the wrong sum, and succeeded

- Kind: wrong answer
- State: fixed
- Test: `cli.TestAPayrollIsReadOnlyIfItCanMeanOneThing`

## How it showed

A row whose address was a spreadsheet's `#N/A` was dropped. `1,250.00 KSD` with a no-break space was paid as 1.00.

## What caused it

Every line that began with # was a comment, and the rest of a split amount was known only by a few endings.

## How it was fixed

A comment needs a space after its #, and any other such line is an error. An unquoted memo that begins with a digit is an error,
unless it begins as a date such as 2031-05 does.

## What it cost

Such comments need a space, and such memos need quotes.
