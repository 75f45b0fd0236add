# An old payroll whose memos end in brackets was paid again

- Kind: lost data
- State: fixed
- Test: `payroll.TestAnOldPayrollWhoseOwnMemosEndInBracketsHoldsItsPayees`

## How it showed

A model acting as a tester paid memos of "Wagse [net]" with the last release. It upgraded and corrected their amounts and memos, and the file was paid again with no question.

## What caused it

That release put a period in brackets after each memo, so "[net]" passed for the name of another run.

## How it was fixed

Brackets that name another run are not believed if the payment is of the last six days, or if the file has memos that end in brackets too. The payroll then holds its payees as one with no period does.

## What it cost

A question for such payrolls that did have a period. A file that has lost its brackets, amounts and memos more than six days later still passes for a new one.
