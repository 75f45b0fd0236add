# A suspended operator's follower came back

- Kind: security
- State: fixed
- Test: `ledger.TestASuspendedOperatorsFollowerStaysDroppedHoweverTheSuspensionEnds`, `suspended_operator.txtar`

## How it showed

A script failed now and then. It reinstated an operator seconds after her suspension, and the region waited again for the stopped follower that her key had named.

## What caused it

The suspension changed no row. Each node read the follower as dropped while it stood, and the leader recorded that some seconds later. If the suspension ended first, the follower was back.
An amendment that replaced the operator did that too, if the charter named no follower, and then it was the thief's.

## How it was fixed

The suspension's own entry drops the follower. So does a grant of hers that is behind it in the log. A grant of level 3 that the ledger has yet to record is void once its operator has ever been suspended.

## What it cost

An operator who is reinstated always has to run `backup allow` again for a stand-in.
