# A node whose ledger differed gave wrong answers until it knew

- Kind: wrong answer
- State: fixed
- Test: `node.TestANodeThatDiffersGivesNoWrongAnswer`, `api.TestNothingThatWasReadIsSentUnlessItIsSeconded`, `node.TestANodeThatNobodySecondsIsNotCurrentAndTakesNoPayments`, `agreement.TestTwoUpgradedReplicasThatHaveHeardOnlyEachOtherAreNotSeconded`

## How it showed

[The design that stops such a node](../agreement.md) measured wrong balances for up to 0.4 s, and left that as a limit. A node that could swap no digests was never stopped.
Nor was one of level 1, while a sound one of level 1 led. A review of the limits found no argument that any of this was needed.

## What caused it

Only refusals waited for a second node. A model acting as a tester found that even they could be seconded wrongly: by a peer that had stopped, by a copy, or by the one other upgraded node.

## How it was fixed

Every receipt, read, error and line of a feed now [waits until it is seconded](../seconding.md), under a stricter rule. The case of level 1 is still open.

## What it cost

A round trip within the region for each answer, and [some processor time](../seconding.md#the-cost). [A fault that changes no write](a-fault-that-changes-no-write-is-seconded.md) is still not seen.
