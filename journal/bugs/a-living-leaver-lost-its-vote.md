# A living leaver lost its vote before a dead one

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestALeaverThatRestartsKeepsItsVoteAndSavesTheRegionFromTwoLostDisks`, `consensus.TestALeaverThatIsSlowToBootAfterABlackoutKeepsItsVote`, `consensus.TestASuccessorTakesTheVoteOfTheNodeThatItWasNamedToReplace`

## How it showed

In two overlapping replacements a dead node stayed a voter, and two lost disks then ended the region.

## What caused it

The leader guessed which leaver was dead by its silence.

## How it was fixed

A successor [takes the vote of the node that it was named to replace](../last-seeds.md#the-wrong-leaver-again).

## What it cost

A dead node counted against the region until its own successor came. That was [a bug too](a-dead-leaver-kept-its-vote.md), and is fixed.
