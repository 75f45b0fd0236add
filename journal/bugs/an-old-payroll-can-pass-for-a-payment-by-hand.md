# A payroll that the last release sent under `--id` could pass for a payment by hand

- Kind: lost data
- State: fixed
- Test: `old_saved_payroll.txtar`, `payroll.TestAnOldPayrollOfOneRowHoldsItsPayeeThoughItsAmountAndMemoAreCorrected`

## How it showed

It is what [the fix for such payrolls](an-old-payroll-with-no-mark-was-paid-again.md) leaves. One of a single row, once paid, holds only a row of its amount or its memo.
One that is saved with no answer is paid after another machine's run, if it is one row abroad. So is one with a longer deadline than the default, after three hours if every sum was corrected, and otherwise after six days.

## What caused it

One row abroad is a plain `pay`, and one local row leaves the same line in a history. Nothing in either says that it came from a file.

## How it was fixed

Any payment from before a region had runs holds its payee's rows for 90 days. And `resend` sends no payroll, batch or payment abroad that an earlier release saved. It learns the answer, and has the order refused if there is none.

The ledger's rule for batches was weighed for `pay` too. It would refuse a wallet's ordinary payment to an employee.

## What it cost

A payment abroad that was saved before the upgrade, and never arrived, must be given again. The old program's own `resend` still sends it: the ledger cannot tell it from a payment by hand, so its test there gave way to one of the command.
