# A dead leaver kept its vote, and a living one lost it

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestTheSuccessorOfALivingNodeTakesTheVoteOfADeadOne`, `consensus.TestALeaverThatHasOnlyJustDiedIsNotTakenForALivingOne`, `consensus.TestASuccessorTakesTheVoteOfAnotherLeaverThatHasOnlyJustDied`, `consensus.TestALeaderWaitsAfreshForLeaversWhenASuccessorComesBack`, `consensus.TestTheFirstOfThreeSuccessorsTakesTheDeadLeaversVote`, `sim.TestEveryPromiseHoldsOnFixedAndFreshSeeds`

## How it showed

Two nodes were being replaced, one dead and one alive. The living one's successor caught up first. Two more nodes were killed, and the three
machines that were up paid nothing. The [outside check](../outside-check.md) found it, in `replace` with seeds 3345605968 and 3518142212.

## What caused it

The cure for [its mirror image](a-living-leaver-lost-its-vote.md). A successor always took its own leaver's vote, even from a node that was plainly at work.
The simulation did not judge the choice, but only whether a region came back in the end.

## How it was fixed

A leader cannot tell a dead node from a silent one, but it can tell a living one. If a successor's own leaver is clean, in touch and level with the log, and
another leaver is silent, the silent one goes. Otherwise the trustees' choice stands. Whenever there is a choice the leader waited two and a half seconds, in case
either had just died, and up to ten if both were silent, in case one was restarting.

The simulation now replaces a dead node and a living one together, lets either successor come first, and fails if the dead one keeps its vote.
That caught our first cure, which waited only if a leaver was silent already, and so missed one that had died a second before.

An independent review found that the wait ran on while a successor was away, so that none was left when it returned. It now begins again.

## What it cost

When replacements overlap, the first successor's vote came 2.5 to 10 s later, which was [a bug of its own](a-successor-waited-too-long-for-its-vote.md) and has been cut. If both leavers are silent for all ten, it takes its own leaver's vote, though
that may be the one that comes back.

A working leaver can keep its vote, and so its TLS key, until the *other* successor comes. And since a dead node's vote may go to a successor that is not its
own, `dismiss` now asks whether it has been down since before any new node started.
