# A raised budget is on no record

- Kind: security
- State: fixed
- Test: `ledger.TestABudgetThatIsSetIsOnTheRecord`

## How it showed

A tester, which was a model, had two registrars raise a budget a thousandfold. Nothing that a member or an officer can read showed it.

## What caused it

The record of acts left that order out.

## How it was fixed

From level 5 it is recorded as `budgeted`.

## What it cost

Nothing.
