# A small budget hid whether a node knew that it was stale

- Kind: weak check
- State: fixed
- Test: `ingress.TestANodeThatHasNotCaughtUpIsSureOfNoBudget`

## How it showed

In a full run of `make mutants` at ef968b82, the planted bug `budget-judged-while-stale` survived a test that it named.

## What caused it

With a budget as small as the test's, every account counts as near its limit. The node catches up for that reason alone.

## How it was fixed

A new test asks a lone node with the usual budget whether it is sure: just after catching up, long after, and before it ever has. The old test stays.
The planted bug is caught again.

## What it cost

Nothing.
