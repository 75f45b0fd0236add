# `excuse` lost a payment with no alarm

- Kind: lost data
- State: fixed
- Test: `node.TestAnExcuseThatLosesAPaymentRaisesAnAlarmThoughTheFollowerHasDied`, `follower.TestTheFollowersEntryOutlastsARestartUntilItIsLookedUp`

## How it showed

A model acting as a tester found it, in two runs of two. Four nodes were put back with their marks, and the fifth was dead. The follower gave its word, and died before [the excuse](the-followers-word-stopped-payments-with-no-way-out.md).
An acknowledged and copied 60.00 was gone, no alarm said so, and `backup allow --none` needed no `accept-loss`.

## What caused it

The nodes kept the follower's proof only in memory, and dropped it at the election. Only the follower reported a contradiction.

## How it was fixed

A node that is shown an entry while it has no leader saves it in its home. Once there is a leader it passes a barrier, looks the entry up, and notes a contradiction if the log lacks it.
Noting one at the excuse would be false if the excused node came back first.

The proof has only a term and an index, and the second history can reach the same ones. So the follower sends the entry's hash beside it.
That also makes its own later report the same contradiction, which needs no second `accept-loss`.

## What it cost

One synced file for each node that the follower asks while there is no leader. No election waits any longer.
