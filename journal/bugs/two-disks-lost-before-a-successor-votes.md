# Two disks lost before a dead node's successor votes stop the region

- Kind: crash or hang
- State: open
- Test: `consensus.TestARegionSurvivesLosingTwoDisksWhileBothLeaversHaveJustGoneSilent`

## How it showed

It is what is left of [a successor's long wait for its vote](a-successor-waited-too-long-for-its-vote.md). Two nodes are being replaced. One has just died and the
other is restarting, when the dead one's successor catches up. Two more disks are lost a second later. The restarting node returns, and three machines hold
everything, but they elect nobody, and `dismiss` is declined. Nothing that was acknowledged is lost. The way out is `salvage` and a restore.

## What caused it

Until the successor votes, the dead node and the two lost disks are three of the five voters. With one replacement the vote comes a few round trips after the
successor has caught up. When replacements overlap and both leavers are silent, it comes up to ten seconds after.

## What was tried

The wait was cut to the cases in which the choice is in doubt. With no wait at all, a successor takes the vote of a leaver that is only restarting, and
[a dead one keeps its own](a-dead-leaver-kept-its-vote.md) for weeks, which is the same danger for far longer.

A successor [no longer says that it is ready](a-successor-was-ready-before-it-voted.md) until it votes. That shows the window, and does not shorten it.

`dismiss` was then let take any node that is being replaced, while there is a learner. The test passed. But with the other four voters split two and two, both
pairs took the same true word, and a term had two leaders. Today the incoming voters' own quorum prevents that, and a learner is in no quorum.

The leader was then made to wait only if the other leaver had gone silent before the successor's own. The test still failed, and in two others a dead node kept its vote. That was not kept either.

A cure must make the learner's own answer stand for the dead voter's. That is a new rule for elections, and has not been built. None can cover the time before
the successor has caught up, when a payment may be on the dead node and the two lost disks alone.

## Known issue

If a node that is being replaced is dead, and two more disks are lost before its successor says that it is ready, the region stops until [`islandline recover`](../../docs/recover.md#losing-a-whole-region) reopens it, from a salvaged disk or the follower's copy.
