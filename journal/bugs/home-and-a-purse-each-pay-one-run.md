# An account and its travel purse can each pay the same payroll at once

- Kind: lost data
- State: open
- Test: `payroll.TestHomeAndAPurseThatPlanARunAtOncePayItOnce`

## How it showed

A model acting as a tester foresaw it in the design of [named runs](../payroll-runs.md). A file that was paid at home showed as due at a purse in another region, under the same name.

## What caused it

The two accounts are in different ledgers, and each keeps its own runs.

## What was tried

The planner now reads the payer's other accounts, holds the rows that they paid, and asks if one cannot be read. The outbox stops a run that shares a row with one saved for another region.
That costs a wait of `--timeout`, and `--checked-abroad`, while a purse's region is cut off. It leaves two machines that each plan before the other pays.
So a purse now refuses a payroll, and says why, unless `--only-here` states that nobody is paying it elsewhere. `later_orders.txtar` shows that. No program checks the statement, so the race remains if it is false.
To refuse with no way round would close it, but a branch on another island could then pay no wages through a split. `--checked-abroad` was not reused, since a script that always gave it would silence the doubt after a restore.

Both payments end in the payee's region, which could refuse the second as it does a sale's. [The journal](../payroll-runs.md#the-attack-on-the-design) says what that needs.

## Known issue

Pay payrolls from home. Give `--only-here` only if no other account is paying that one.
