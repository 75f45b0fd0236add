# Named runs first had five gaps

- Kind: lost data
- State: fixed
- Test: `payroll.TestAPayrollThatLevel2HalfPaidIsFinishedOnce`, `audit.TestAProposalIsOneOrderAndAPayrollsNamesItsRun`, `runbook.txtar`, `payroll.TestARowThatWasPaidByHandIsNotPaidAgain`, `payrolls.txtar`

## How it showed

A model acting as a tester showed these on real nodes, before any release had [named runs](../payroll-runs.md).

1. A payroll of level 2 with no period, corrected after a week, was paid again.
2. One file that was proposed under two names at once was paid twice.
3. The old program paid a run again, if it was given `--id`.
4. A row that had been skipped was paid unasked on the 91st day after its payment by hand.
5. A retry under its id called a run paid, though a row had been cancelled.

## What caused it

1. Only an identical row was looked for beyond six days.
2. A draft's count was never checked, and a proposal did not raise it.
3. The ledger knows an old payroll only by the mark on its id.
4. The 90 days were counted back from now.
5. Any row that had been sent counted as paid.

## How it was fixed

1. The payees' last payroll, if it is such a one, and any that has half of the file's memos, hold rows by amount or memo for 90 days.
2. A proposal takes a turn as a payment does. The planner reads the count before it reads the proposals.
3. The old program first asks about marked ids, and a region at level 3 answers that with an error.
4. They are counted from the run's beginning.
5. The retry lists the rows that are not paid, and exits 2.

## What it cost

The first run after the upgrade asks about unchanged wages. Of two payrolls that are proposed at once, one is refused, and is run again.
