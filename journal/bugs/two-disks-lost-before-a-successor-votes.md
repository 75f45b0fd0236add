# Two disks lost before a dead node's successor votes stop the region

- Kind: crash or hang
- State: open
- Test: `consensus.TestARegionSurvivesLosingTwoDisksWhileBothLeaversHaveJustGoneSilent`

## How it showed

It is what is left of [a successor's long wait for its vote](a-successor-waited-too-long-for-its-vote.md). Two nodes are being replaced. One has just died and the
other is restarting, when the dead one's successor catches up. Two more disks are lost a second later. The restarting node returns, and three machines hold
everything, but they elect nobody, and `dismiss` is declined. Nothing that was acknowledged is lost. The way out is `salvage` and a restore.

## What caused it

Until the successor votes, the dead node and the two lost disks are three of the five voters. A successor says that it is ready as soon as it can answer
members, and its vote comes later. With one replacement that is a few round trips. When replacements overlap it is two thirds of a second, afresh under each
leader. If the other leaver is silent and the successor's own is not at work either, it lasts until one of them is, or its own has been unheard for ten
seconds. Those seconds count from the end of any outage. One that is heard but does not keep up is given ten seconds by each leader.

## What was tried

The wait was cut to the cases in which the choice is in doubt. With no wait at all, a successor takes the vote of a leaver that is only restarting, and
[a dead one keeps its own](a-dead-leaver-kept-its-vote.md) for weeks, which is the same danger for far longer.

A cure would let an operator's word count a learner in a dead voter's place. That is a new rule for elections, and it was not attempted.

## Known issue

If a node that is being replaced is dead, and two more disks are lost before its successor has a vote, the region stops until it is salvaged and restored.
When two nodes are replaced at once, that vote can come some ten seconds after the new node says that it is ready.
