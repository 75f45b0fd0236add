# A saved row abroad escaped the outbox's guard

- Kind: lost data
- State: fixed
- Test: `payrun.TestASavedRowAbroadStopsALongerPayroll`

## How it showed

A model acting as a tester killed a payroll of one row abroad once its order was saved, added a row, and ran the file again. That paid both, and `resend` then paid the first again.

## What caused it

Only a file's first parts were compared with the outbox, and only orders of many payments were compared by their rows.

## How it was fixed

Every part is compared, and a single payment counts as a row.

## What it cost

A `pay` with no answer stops a payroll that has the same row, and the other way round, until `resend`.

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
