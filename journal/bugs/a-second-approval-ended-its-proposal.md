# The second of two approvals ended its proposal, and one closed payee marked every row

- Kind: wrong answer
- State: fixed
- Test: `api.TestOfTwoApprovalsWithFundsForOneTheSecondGoesOnWaiting`, `web.TestOnlyTheRowWhosePayeeHasClosedSaysSo`

## How it showed

A model acting as a tester approved two proposals at once, with funds for one. The second ended for good, though the manual says that it waits. In a payroll with one closed payee, every row said that its account was closed.

## What caused it

Only the approver's read stood between an approval and a final refusal. And an order's one reason was printed beside each row.

## How it was fixed

From level 4 the ledger leaves a draft undecided if it lacks only funds. A closed payee is an obstacle to approval, and is marked in her own row.

## What it cost

An approval that was turned away is still two signatures. Whoever has its bytes can send it again while the proposal waits.
