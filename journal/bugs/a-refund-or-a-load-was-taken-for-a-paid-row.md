# A refund or a purse's load was taken for a paid row

- Kind: wrong answer
- State: fixed
- Test: `payroll.TestARefundIsNotCalledAPaidRow`

## How it showed

A model acting as a tester refunded a buyer abroad and loaded a purse. Rows with those sums and no memo, for the buyer and that island's treasury, showed as paid.

## What caused it

Every `exported` line counted as a payment. A line does not say what its export was for.

## How it was fixed

The export is looked up, and counts only if it is a payment.

## What it cost

One read for each export to one of the file's payees that no payroll made.

[Named runs](../payroll-runs.md) have since replaced the code that this describes, and its test.
