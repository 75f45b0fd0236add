# On a region's first day, a rollback that shows no outage gives out an account number again

- Kind: wrong answer
- State: open
- Test: `ledger.TestARollbackWithinARegionsFirstDayGivesOutNoNumberAgain`

## How it showed

An hour after its founding, a region's machines went back to an earlier state, clocks and all. The next account had the number of one that it had forgotten.

## What caused it

[Numbers are drawn at random](rollback-gives-out-a-number-again.md), except while a region is under a day old, has never been off and is in its first generation. Both
histories must be so when they open their accounts.

## What was tried

Drawing from the very first account was built, by setting `foundingPeriod` to zero, and passes this test. But the drills and their checker address a region's crowd as accounts 1 to N, and
so do the simulation and many tests: `TestSteadyKeepsEveryPromiseAndItsRecordChecksAlone` could not even open its accounts. It would do no harm to a real network beyond longer
addresses. It was taken out because it would leave the project without the checks that guard everything else, until they are all rewritten.

## Known issue

If a region's machines are put back to an earlier state together with their clocks on its very first day, a new member can be given the address of one that was
forgotten, and get what is paid to it. Stopping all five nodes for a minute, once, before anyone is enrolled rules that out.
