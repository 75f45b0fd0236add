# Three nodes gave up their leader at each stall

- Kind: load
- State: fixed
- Test: `consensus.TestThreeNodesThatStallKeepTheirLeaderWhileTheOtherTwoAreDown`, `consensus.TestADeafLeaderOfThreeIsSoonReplacedOnceTheOtherTwoAreBack`

## How it showed

A model repeated the [starvations](../starved-regions.md#with-two-down) on the fake clock with two nodes down. Stalls of about 600 ms began 8 to 20 terms in 40 s, and left gaps of up to 3.7 s.

## What caused it

The leader resigned whenever either follower stalled, though nobody could be elected without that follower. Each election then needed all three awake at once, and each failure doubled the wait for the next.

## How it was fixed

While only a bare majority has been heard for two seconds, the leader bears a follower's silence for two seconds more.

## What it cost

With two nodes down, a leader that is cut off takes about two seconds to say so, and not 0.7. Its followers give it up as soon as before.
