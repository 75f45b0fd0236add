# A few accounts fill a region's disks

- Kind: security
- State: open
- Test: `budget.TestTenAccountsCannotFillADiskInAWeek`

## How it showed

Ten accounts that wrote all that their budgets allowed brought a disk of 256 GB low within two days, and filled it on the sixth. This was played on the budgets alone, with a fake clock.

## What caused it

Each account has a budget of its own, and nothing bounds their sum. Budgets shrink only for the last gigabyte.

## What was tried

Nothing. The likely fix is one budget for all heavy writers together, which follows the free room.

## Known issue

Payments cost nothing, so ten members together can stop their region's imports in two days, and all its payments in six, by filling its disks. An alarm names them, and a registrar must freeze them in time.
