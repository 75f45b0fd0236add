# A payroll that is approved during a direct run of the same file is paid twice

- Kind: wrong answer
- State: open
- Test: `api.TestAPayrollThatIsApprovedDuringADirectRunIsPaidOnce`

## How it showed

A direct run reads the books and finds nothing paid or proposed. The same file is then proposed and approved, and the direct run's order arrives last. The test sends the orders in that sequence, and the treasury pays twice.

## What caused it

A proposed part has a draft's id, and a direct one has another, so the ledger takes them for two orders. Only readers of the books know that they are one, and each reads before it sends.

## What was tried

A proposal [is shown as lapsed](two-treasurers-paid-one-payroll-twice.md) once its part has been paid directly, and a direct run passes over rows that wait. Another read before sending would only shorten the gap.
To close it the ledger must refuse either id once the other is paid. That rule was not built: it needs level 2, and restores and the deep audit must carry it.

## Known issue

If one treasurer proposes a file in the seconds in which another pays it directly, and it is approved before that payment lands, both are paid. Let one treasurer run each file.
