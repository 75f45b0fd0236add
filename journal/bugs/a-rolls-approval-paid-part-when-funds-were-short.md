# A roll's approval paid part when funds were short

- Kind: wrong answer
- State: fixed
- Test: `api.TestNoneOfARollIsApprovedUnlessTheTreasuryCanPayItAll`

## How it showed

A tester, which was a model, proposed a roll of 12,000 members, and spent some of the treasury on something else. `members approve` paid the first proposal, and stopped.

## What caused it

Only `fund` looked at the balance. A roll's approval does not go through a proposal's obstacle, where [a payroll's](an-approval-paid-part-of-a-payroll-when-funds-were-short.md) was fixed.

## How it was fixed

The plan for `approve` has that obstacle if the balance is less than all the rows that are proposed. The command and the console both stop at a plan's obstacle.
Asking for the oldest proposal's whole obstacle was weighed and dropped: it reads every proposal again, and the plan has judged their payees already.

## What it cost

One read.
