# A copied revocation was called uncopied

- Kind: wrong answer
- State: fixed
- Test: `node.TestACopiedRevocationIsConfirmedAgainThoughTheFollowerLacksLaterOrders`

## How it showed

A model acting as a tester found it, before any release had it. A confirmed revocation was retried by its id with the follower away, and was told that a restore would undo it.

## What caused it

The node waited for all that it had applied, and not for the order's own entry.

## How it was fixed

The node [remembers where its history ended](../waiting-for-the-follower.md#a-follower-that-is-behind) at the follower's last claims. Where it cannot tell, as after a restart, it says only that the order is not known to be copied.

## What it cost

A look at the history's end at each claim that moves on.
