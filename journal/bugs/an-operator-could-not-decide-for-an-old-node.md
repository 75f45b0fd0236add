# An operator could not decide for a node of the previous release

- Kind: crash or hang
- State: fixed
- Test: `disputetest.TestAnOperatorCanBreakATieInFavourOfThePreviousRelease`, `disputetest.TestAnOperatorCanOverruleThreeUpgradedNodesInFavourOfThePreviousRelease`

## How it showed

No three nodes agreed, and the two old ones were right. `recopy 3 --from 4` was accepted, but no copy ever came, and the region stayed down.

## What caused it

The upgraded nodes shunned the old ones, which so fell behind the log. A copy must be no older than the ledger that it replaces.

## How it was fixed

While any node waits for a copy, nobody shuns its donor, or a node in the donor's state.

## What it cost

Those nodes can answer members meanwhile. The operator has said that they are right.
