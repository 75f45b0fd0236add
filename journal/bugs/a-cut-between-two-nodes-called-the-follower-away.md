# A cut between two nodes made one call the follower away

- Kind: wrong answer
- State: fixed
- Test: `node.TestANodeThatIsCutFromTheFollowersNodeHearsOfTheCopyFromTheLeader`

## How it showed

A tester, which was a model, cut the wire between the node that the follower polls and one other. Both reached the leader. The second answered `not_copied` and raised `follower_awaited`, whose advice includes giving the follower up. Once credits waited for the follower, it would have turned them away too.

## What caused it

Only the polled node told of the follower's progress, and only directly.

## How it was fixed

It now names the peers that its last word did not reach, and the leader passes the news on to those. If the leader told everyone, the polled node could hear an old claim again just after the follower had withdrawn it.

## What it cost

Nothing while all five are in touch.
