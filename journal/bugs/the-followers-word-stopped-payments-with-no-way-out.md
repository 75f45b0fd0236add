# The follower's word stopped local payments, with no way out

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestNodesThatLackWhatTheFollowerHoldsGoOnOnceTheDeadAreExcused`

## How it showed

A model acting as a tester found it, before any release had it. Four nodes were put back with their marks, and the fifth was dead. Nobody was elected, `excuse` was refused, and `accept-loss` needs a leader.

## What caused it

Nodes elect no log that lacks what the follower holds while an absent node may have it. They honoured an excuse, but took one only when they lacked a quorum.

## How it was fixed

`excuse` now ends that wait too, for one dead node or two, and `status` offers it. This excuse is kept apart from the other kind, so it changes no quorum. The elected leader now forgets the word, as the others did.

The wait was not undone. It begins only on the nodes' own proof that they have lost a committed entry. An absent node, or a restore from the follower, then saves every payment, and an election would not.

## What it cost

Such a region still waits for an operator.
