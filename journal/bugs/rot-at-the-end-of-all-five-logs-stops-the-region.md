# Rot in the last writes of all five logs stops a region

- Kind: crash or hang
- State: open
- Test: `consensus.TestFiveLogsWithGapsAmongTheirUncommittedEntriesMendEachOther`, `consensus.TestNodesThatFollowedADeposedLeaderTakeTheLastEntriesOfThreeRottenLogs`, `consensus.TestANodeThatIsBehindThreeRottenLogsTakesTheStepOfAReplacementInThem`

## How it showed

In a review of [the fix for five rotten logs](rot-in-all-five-logs-stops-the-region.md). After a power cut, three logs had lost the last entry but one, and the other two the last.
Each entry had sound copies, but nobody was elected.

## What caused it

With no leader, nodes pass on only what they know to be committed. The logs that hold the last entry but one had recorded that only in the write which they lost.

## What was tried

The mark was given the commit index, so that it stood in for that too. The two nodes then applied the entry, and the region still stalled: a log with a gap can be joined only
after the first entry beyond it, and no log knew that one to be committed. The change was not kept. A cure must have nodes exchange uncommitted entries with no leader.

[They now do](three-rotten-logs-stopped-a-region-whose-sound-ones-were-behind.md), which mends the case above. What is left is that no log can take them: each has a gap with entries beyond it, which a write
would void, or else it ends in entries that a later leader replaced, or just where a term ends and the rotten logs cannot show that theirs follow on.
Nor does any log take a change of membership in that way, which [lost payments](a-sequel-elected-a-leader-under-a-replaced-membership.md).

## Known issue

If the power fails and all five nodes then find the very last writes to their logs damaged, the region can stay stopped. So it can with three, if the other two were cut off across a change of leader or the replacement of a node. Keep all five disks. [`islandline recover`](../../docs/recover.md#losing-a-whole-region) reopens it from the follower's copy.
