# A rotten node called sound peers lost, and their clocks wrong

- Kind: wrong answer
- State: fixed
- Test: `consensus.TestARottenNodeMakesUpNothingAboutPeersThatHaveYetToHearIt`

## How it showed

In a review of [an earlier fix](a-rotten-node-gave-up-another-history.md). For two seconds after it started, a node with a gap in its log said that sound peers were in touch and `lost`, and raised `clock_wrong` for clocks that said 1970.

## What caused it

It noted a peer's boot, and then passed over the message, since that peer had yet to hear it. The blank record read as one that had been heard at the node's start.

## How it was fixed

A peer that has only been met counts as unheard.

## What it cost

Nothing.
