# A payroll needs its account's first line

- Kind: crash or hang
- State: fixed
- Test: `payroll.TestAPayrollIsPaidThoughItsAccountsFirstLineIsOutOfReach`, `api.TestEveryNodeGivesTheTreasuryOnePayrollSaltForGood`

## How it showed

With [the archive](../archive.md) out of reach, no payroll was paid from an account whose first line had been archived, though single payments were.

## What caused it

Payees see a payroll's ids, so `firstID` salts them with the account's first line, which all of its readers know. Every run reads that line again.
The search for rows that were already paid can fail too. It needs 400 days, but reads whole pages until one has nothing so recent.

## How it was fixed

A member's ids were already salted by her key, so the line added nothing. A treasury's salt now comes with its account. It is derived from the id index's, which is in the hot state, is the same on every node, and never changes.
The lineage would not do, since anyone can read it, nor the ledger's entropy, which each amendment changes. A copy on the treasurer's machine would help only that machine.
The search now asks for just the last 400 days.

## What it cost

A payroll still needs those days, and pays nothing if it cannot read them.
Nodes of level 1 give no salt, so the first line serves until the region activates. A treasury's ids change at that moment, which [at first could pay twice](a-payroll-in-doubt-at-activation-was-paid-twice.md).
