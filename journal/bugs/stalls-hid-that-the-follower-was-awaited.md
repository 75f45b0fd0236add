# Stalls hid that the follower was awaited

- Kind: load
- State: fixed
- Test: `follower.TestANodeThatOftenStallsStillFindsItsFollowerAbsent`

## How it showed

A model acting as a developer stopped the process of the follower's tests for up to 3 s, every few seconds. In two tests the follower was away, and for two minutes the region neither signed nor raised `follower_awaited`. No release had this bug.

## What caused it

A node that is cut off cannot expect to hear of the follower. So the ten seconds of absence began again whenever it had not caught up for a second. A node that stalls oftener than that never reached ten.

## How it was fixed

The count pauses while the node is out of touch, and only a claim or a new grant resets it.

## What it cost

A node that is cut off keeps an alarm that it had already raised.
