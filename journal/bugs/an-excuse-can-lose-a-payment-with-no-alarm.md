# `excuse` can lose a payment with no alarm

- Kind: lost data
- State: open
- Test: `node.TestAnExcuseThatLosesAPaymentRaisesAnAlarmThoughTheFollowerHasDied`

## How it showed

A model acting as a tester found it, in two runs of two. Four nodes were put back with their marks, and the fifth was dead. The follower gave its word, and died before [the excuse](the-followers-word-stopped-payments-with-no-way-out.md).
An acknowledged and copied 60.00 was gone, no alarm said so, and `backup allow --none` needed no `accept-loss`. With the follower alive, `backup_contradicted` is raised.

## What caused it

The nodes keep the follower's proof only in memory, and `tickOutsideWord` drops it at the election. Only the follower reports a contradiction.

## What was tried

Nothing yet, for lack of time. A node would have to keep the proof on its disk when it takes the excuse, and note a contradiction if the elected log lacks that entry.
Noting one at the excuse itself would be false if the excused node came back first.

## Known issue

`status` warns before the excuse, and not after it. Keep the follower's copy, which has the payment, and tell the trustees. Start the follower again before you give it up.
