# A proposal whose answer was lost was made again after its approval

- Kind: lost data
- State: fixed
- Test: `approvals.txtar`

## How it showed

A model acting as a tester lost the answer to `pay --propose`. `resend` knew nothing of it. Once it was approved, the same command proposed it again.

## What caused it

Proposals were kept in no outbox, and only those that still waited were compared.

## How it was fixed

A proposal goes through the outbox, where it counts as the order that it holds. A payroll's need not, since the ledger knows its run.

With only that, the tester's script still paid twice: it runs the command again even after `resend` has given the answer. So `--propose` also refuses a payment that was proposed in the last six days, and approved.

## What it cost

To propose the same payment twice in six days takes another memo.
