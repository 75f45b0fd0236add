# A follower that was steadily behind stopped exports

- Kind: crash or hang
- State: fixed
- Test: `node.TestAFollowerThatIsAlwaysBehindOnlyDelaysCheckpoints`, `courier.TestCargoLeavesUnderEarlierCheckpointsButNotAheadOfItsCancels`

## How it showed

It was found by reading, before any release had it. A busy region whose follower stayed more than ten seconds behind would release no checkpoint or statement.

## What caused it

Signatures were dropped after ten seconds, and the next ones waited for a later entry.

## How it was fixed

Links send under the newest checkpoint that the follower has passed. Loads and statements wait for up to two minutes. A follower counts as away only ten seconds beyond the last gap between its claims. See [the decision](../waiting-for-the-follower.md#a-follower-that-is-behind).

## What it cost

Such a link spends up to half of its time waiting. On real processes, with a slow disk that kept the follower 20 to 50 seconds behind, 114 of 150 exports had been credited when the last was paid. Without the fix none had.
