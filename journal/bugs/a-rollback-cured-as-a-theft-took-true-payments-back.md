# A rollback that was cured as a theft took true payments from their payees

- Kind: lost data
- State: fixed
- Test: `cli.fork_in_doubt.txtar`, `audit.TestARollbackThatMayBeATheftLeavesThePayeeHerMoney`, `audit.TestATheftThatMayBeARollbackChargesNoInnocentPayer`

## How it showed

A tester followed the runbook after a rollback. It said "if in doubt see Stolen keys". `corrections` then called a true payment of 30.00 forged, and drafted
an order that took it from its payee. The audit was exact afterwards, so nothing showed it.

## What caused it

Nothing that is signed tells a forgotten export from a forged one. `corrections` goes by the charter, where a cure alone says that the region has forgotten nothing.
The runbook offered that cure as the safe choice, and the command gave the trustees' own word back to them as a finding.

## How it was fixed

In doubt, the runbook now has the trustees approve a restart and then the cure. Such exports are then left out, until the members have been asked.
That was run on real processes with both endings. `corrections` and `sign` say that a forgery is not proved, and what to do if there may have been a rollback.
A restart that comes after the cure still saves the payees. The script fails without the new words; the other two tests guard the procedure, which needed no change to the ledger.

## What it cost

In doubt there are two amendments, and forgeries are booked by hand. Trustees who are sure of a theft, and wrong, can still sign the payments away: no program can tell.
