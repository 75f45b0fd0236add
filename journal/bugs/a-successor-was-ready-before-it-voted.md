# A successor said that it was ready before it had a vote, and two lost disks then stopped the region

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestARegionSurvivesLosingTwoDisksUnaidedSoonAfterASuccessorIsReady`, `consensus.TestARegionSurvivesLosingAnyTwoDisksTheMomentThatASuccessorIsReady`, `consensus.TestASuccessorWithNoVoteSaysSoAndStillTakesProposals`, `api.TestASuccessorIsNotReadyUntilItVotes`

## How it showed

It is what was left of [a successor's long wait for its vote](a-successor-waited-too-long-for-its-vote.md). Two nodes were being replaced. One had just died and the
other was restarting, when the dead one's successor said that it was ready. Two more disks were lost a second later. The restarting node returned, but the
three machines elected nobody, and `dismiss` was declined. Nothing that was acknowledged was lost.

## What caused it

Until the successor votes, the dead node and the two lost disks are three of the five voters. The successor said that it was ready as soon as it could answer
members, and its vote came up to ten seconds later.

## How it was fixed

A node with no vote is not ready, in `status` and at `/readyz`, and says what it waits for. It still answers members. From the moment that it is ready the region
survives any two lost disks, unaided or by a true `dismiss`.

This mends only what an operator is told. The vote comes no sooner, and [two disks lost before it](two-disks-lost-before-a-successor-votes.md) still stop the region.

## What it cost

A successor is ready a few round trips later, or up to ten seconds later when replacements overlap and both leavers are silent.
