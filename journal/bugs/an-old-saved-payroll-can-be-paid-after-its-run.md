# A payroll that the last release saved under `--id` can be paid after its run

- Kind: lost data
- State: open
- Test: `payroll.TestAnOldSavedPayrollIsNotPaidAfterItsRun`

## How it showed

A model acting as a tester gave the last release's `payroll --id` while the region was down for its upgrade, and paid the file as a run elsewhere. The first order is still saved, and `resend` sends it.

## What caused it

With `--id` or `--again`, its id has no mark. The ledger cannot tell it from any other `pay_many`.

## What was tried

Running the old command again [is now refused](named-runs-first-had-five-gaps.md), unless it has `--again`. To refuse every `pay_many` would break other programs.

## Known issue

Run `resend` on every machine before you pay the first run. By default such an order expires within two hours.
