# A payroll that the last release saved under `--id` was paid after its run

- Kind: lost data
- State: fixed
- Test: `payroll.TestAnOldSavedPayrollIsNotPaidAfterItsRun`, `payroll.TestABatchIsRefusedOnlyIfItRepeatsWhatARunHasLatelySent`

## How it showed

A model acting as a tester gave the last release's `payroll --id` while the region was down for its upgrade, and paid the file as a run elsewhere. The first order was still saved, and `resend` sent it.

## What caused it

With `--id` or `--again`, its id has no mark, so it looks like any other `pay_many`.

## How it was fixed

Level 3 refuses a `pay_many` that gives some payee just what a run has sent her, if that run has one of the payer's last 16 orders, within six days. Such a saved order expires within two hours by default.
To refuse every `pay_many` would break other programs, and a check in `resend` would miss the old program's.

## What it cost

A program that means such a batch must use `pay` or a run. [Some saved orders still pass](an-old-payroll-can-pass-for-a-payment-by-hand.md).
