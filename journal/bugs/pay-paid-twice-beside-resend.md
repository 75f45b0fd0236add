# A repeated payment was made twice while the first was being sent

- Kind: wrong answer
- State: fixed
- Test: `cli.twins.txtar`, `outbox.TestOfManyCommandsThatGiveOneOrderAtOnceOneSavesIt`, `cli.killed.txtar`

## How it showed

A payment had no answer, and `resend` was waiting with it. The job ran `pay` again, and both were paid. So it was too if the saved
order could not be read, or if a payroll had been sorted in between.

## What caused it

The check for a twin looked only at orders that were readable and that no command held, and compared a payroll's rows in order.

## How it was fixed

Every order with no answer counts, and one that cannot be read stops its account's new orders until it is dealt with. The check
and the saving happen under one lock. A payroll's rows are compared in any order.

## What it cost

Equal payments that are given at the same moment from one directory now need an `--id` or a memo each. Otherwise all but the first
exit 2, having sent nothing.
