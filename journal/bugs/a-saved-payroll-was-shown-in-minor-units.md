# `resend` showed a payroll of 1,500.00 as 150000

- Kind: wrong answer
- State: fixed
- Test: `cli.TestASavedOrderIsDescribedInMoneyAndNotInMinorUnits`

## How it showed

The author saw it, on rerunning a tester's case. `resend` printed a payroll's fields as the program holds them.

## What caused it

Of members' orders, only a plain payment had words of its own.

## How it was fixed

A payroll, a refund, a load and a standing allowance have too, with their sums in money.

## What it cost

Nothing.
