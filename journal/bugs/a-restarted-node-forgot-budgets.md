# A restarted node let a key past its budget

- Kind: wrong answer
- State: fixed
- Test: `node.TestNodesThatRestartStillHoldAKeyToItsBudget`, `node.TestANodeThatTookASnapshotHoldsAKeyToItsBudget`, `node.TestANodeThatWasAwayLetsNoOrderPastItsBudget`, `budget.TestAMeterThatIsLoadedLaterGivesTheSameWaitAsOneThatRanOn`, `budget.TestAPeersDebtIsLoadedAsItWasSaved`, `budget.TestABudgetThatASecondCanSpendIsAlwaysNearItsLimit`

## How it showed

Four nodes said `over_budget`, and the fifth, just restarted or paused, took the order. Its alarm was gone too. The documents had been narrowed to excuse that.

## What caused it

The count was in memory alone, and a node that was behind judged by what it had applied.

## How it was fixed

Debts of accounts, of other regions and of their purses are written to the store with the entries that caused them, and travel in snapshots. They are outside the digest and the seal, since they depend on each node's settings. A node that may be behind catches up before it judges.

## What it cost

While disks are low, or `budget_mib` is under 128, every order waits for a round trip to the leader first. One small row in each commit for each account that owes. An account that has written under a megabyte owes nothing, and a restart still forgets that much.
