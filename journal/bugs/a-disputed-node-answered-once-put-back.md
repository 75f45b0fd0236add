# A disputed node answered again once it was put back on the previous release

- Kind: wrong answer
- State: fixed
- Test: `disputetest.TestANodeThatDiffersDoesNotAnswerWronglyOnceItIsPutBackOnThePreviousRelease`

## How it showed

The first upgraded node differed, and stopped. Its operator put it on the others' build, as the runbook said. It then gave a balance of 994, where theirs was 995, and nothing stopped it.

## What caused it

The previous release knows of no verdict, and its peers of that release shun nobody.

## How it was fixed

That release does set aside a store that is marked as corrupt. A stopped node now leaves that mark, in words that this release passes over. The old program keeps the store as evidence, and catches up afresh.

## What it cost

One more small file while a node is stopped, until the network has switched.
