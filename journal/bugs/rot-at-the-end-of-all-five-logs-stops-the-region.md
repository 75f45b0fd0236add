# Rot in the last writes of all five logs stops a region

- Kind: crash or hang
- State: open
- Test: `consensus.TestFiveLogsWhoseGapsNoOnePeerCanCloseMendEachOther`, `consensus.TestANodeThatIsBehindThreeRottenLogsTakesTwoStepsOfAReplacementInThem`

## How it showed

In a review of [the fix for five rotten logs](rot-in-all-five-logs-stops-the-region.md). After a power cut, three logs had lost the last entry but one, and the other two the last.
Each entry had sound copies, but nobody was elected.

## What caused it

With no leader, nodes pass on only what they know to be committed. The logs that hold the last entry but one had recorded that only in the write which they lost.

## What was tried

The mark was given the commit index, so that it stood in for that too. The two nodes then applied the entry, and the region still stalled: a log with a gap can be joined only
after the first entry beyond it, and no log knew that one to be committed. The change was not kept. A cure must have nodes exchange uncommitted entries with no leader.

[They now do](three-rotten-logs-stopped-a-region-whose-sound-ones-were-behind.md), which mends the case above. [Three more cases](rotten-logs-could-not-take-each-others-entries.md) have been mended since. These are left:

- Every log has a gap that no one peer's answer closes. To join several answers, a node would have to hold them in memory, since a write of less voids what lies beyond its gap.
- The entries that only rotten logs hold include two changes of membership. Taking both [lost payments](a-sequel-elected-a-leader-under-a-replaced-membership.md).
- A sound log ends just where a term ends, and the rotten ones cannot show that theirs follow on.
- Three logs have lost their newest writes [together with their headers](ruined-headers-in-three-logs-stop-the-region.md).

## Known issue

A region can stay stopped if, after a power cut, all five nodes find several of the last writes to their logs corrupt.
Three corrupt logs can be enough if the other two nodes were cut off during a change of leader or the replacement of a node, or if the files' headers went too.
Keep all five disks. [`islandline recover`](../../docs/recover.md) reopens the region from the backup follower's copy.
