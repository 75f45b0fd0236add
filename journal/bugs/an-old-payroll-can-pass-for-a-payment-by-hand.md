# A payroll that the last release sent under `--id` can pass for a payment by hand

- Kind: lost data
- State: open
- Test: `payroll.TestAnOldSavedPayrollOfOneRowAbroadIsNotPaidAfterItsRun`

## How it showed

It is what [the fix for such payrolls](an-old-payroll-with-no-mark-was-paid-again.md) leaves. One of a single row, once paid, holds only a row of its amount or its memo.
One that is saved with no answer is paid after another machine's run, if it is one row abroad. So is one with a longer deadline than the default, after three hours if every sum was corrected, and otherwise after six days.

## What caused it

One row abroad is a plain `pay`, and one local row leaves the same line in a history. Nothing in either says that it came from a file.

## What was tried

The rule for batches was weighed for `pay` too. It would refuse a wallet's ordinary payment to an employee. A check in `resend` has no key with which to read the runs, and would miss the old program.

## Known issue

Run `resend` on every machine before the region activates level 3. Before you run a corrected file of one row, look in the history.
