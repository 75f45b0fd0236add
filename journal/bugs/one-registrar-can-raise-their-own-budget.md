# One registrar can raise the budget of their own account

- Kind: security
- State: open
- Test: `ledger.TestOneRegistrarCannotRaiseTheBudgetOfTheirOwnAccount`

## How it showed

A registrar opened an account under a key of their own, and alone let it write a hundred times as much. Such accounts can fill a region's disks.

## What caused it

A budget is set by one registrar's signature, whether it is raised or lowered.

## What was tried

Nothing yet. A raise could need two registrars, as a recovery does. The command, the audit and the drills all give it with one, and would
change together. One registrar could still open many accounts, each with the ordinary budget.

## Known issue

One dishonest registrar can open accounts, raise their budgets and fill the region's disks with payments. Another registrar can freeze those
accounts, and the trustees can dismiss the first.
