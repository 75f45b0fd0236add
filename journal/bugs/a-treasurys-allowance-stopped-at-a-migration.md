# A treasury's allowance stopped at a migration

- Kind: wrong answer
- State: fixed
- Test: `migrate.TestATreasuryGoesOnAskingForItsTopUps`

## How it showed

A model acting as a tester migrated a network in which one treasury topped up another. The top-ups ended, and `balance` said at both ends that they went on.

## What caused it

A treasury now asks only if it gives its payer an allowance too, since a request shows its balance. The old releases had no such rule.

## How it was fixed

The migration has it give an allowance of nothing, which needs no new rule, and which `standing end` withdraws. `balance` says when an allowance is not asked for. A network that has already migrated must set the other allowance itself.

## What it cost

Nothing.
