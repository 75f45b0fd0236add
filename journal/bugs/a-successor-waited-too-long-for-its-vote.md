# A successor waited too long for its vote

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestASuccessorVotesOnceTheOtherLeaverIsBackThoughLeadersKeepChanging`, `consensus.TestASuccessorDoesNotWaitForALeaverThatHasLongBeenDead`, `consensus.TestALeaverIsNotTakenForDeadBecauseOfAnOutage`

## How it showed

Two nodes were being replaced, one dead and one off for a moment. The dead one's successor caught up, and the other came back. The lead changed hands twice,
and 4.4 s on the successor still had no vote. Then two disks were lost, and the region stopped for good with three sound machines. The
[outside check](../outside-check.md) found it, in `wrong-leaver` with seed 3558371153.

## What caused it

The cure for [a dead leaver that kept its vote](a-dead-leaver-kept-its-vote.md). Whenever there was a choice of leaver, the leader waited two and a half seconds,
or ten if both were silent, whatever it knew already. Each new leader began again, and a leader may hand over after two.

## How it was fixed

A leader now waits only for what could change its choice, and judges silence by when it last heard each node, which outlasts a term. It takes two thirds of a
second to see who still answers. After that it goes on waiting only if another leaver has stopped answering, and the successor's own is at work or may soon
be. A node may soon be if it was heard in the last ten seconds, or if the region itself has been whole for less than that.

So a successor votes promptly if the other leaver is at work, or its own has long been dead. [A shorter window remains](two-disks-lost-before-a-successor-votes.md).

## What it cost

A leaver's ten seconds to restart now run from when it was last heard, and not from when its successor caught up. One that takes longer loses its vote, as the
trustees said that it should, though another leaver may be dead.
