# An account and its travel purse could each pay the same payroll at once

- Kind: lost data
- State: fixed
- Test: `payroll.TestHomeAndAPurseThatPlanARunAtOncePayItOnce`, `payroll.TestAPurseIsToldToPayFromHomeThoughItsLedgerWouldLetIt`, `payrolls.TestSearchPayrolls`

## How it showed

A model acting as a tester foresaw it in the design of [named runs](../payroll-runs.md). A file that was paid at home showed as due at a purse in another region, under the same name.

## What caused it

The two accounts are in different ledgers, and each keeps its own runs.

## How it was fixed

A purse pays no run. The command refuses at any level, and from level 4 so does the ledger.

Two things were tried first. The planner reads the payer's other accounts, which leaves two machines that each plan before the other pays. Then `--only-here` stated that nobody else was paying, which no program could check.

## What it cost

A branch on another island cannot pay wages from a purse through a split. It needs an account of its own there. A purse can still preview a run.
