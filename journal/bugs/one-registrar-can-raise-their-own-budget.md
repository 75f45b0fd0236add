# One registrar can raise the budget of their own account

- Kind: security
- State: fixed
- Test: `ledger.TestOneRegistrarCannotRaiseTheBudgetOfTheirOwnAccount`, `cli.accounts.txtar`

## How it showed

A registrar opened an account under a key of their own, and alone let it write a hundred times as much. Such accounts can fill a region's disks.

## What caused it

A budget is set by one registrar's signature, whether it is raised or lowered.

## How it was fixed

A budget above the standard takes two registrars, as a recovery does, in the ledger and in the audit. One can put it back. One registrar can still [open many accounts](a-crowd-of-accounts-fills-a-disk.md).

## What it cost

`account budget` now writes a draft, which two registrars sign. A history that holds a raise by one registrar no longer passes the audit.
