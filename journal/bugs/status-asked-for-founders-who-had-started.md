# After a restore, `status` asked for founders who had started

- Kind: wrong answer
- State: fixed
- Test: `node.TestARestoredRegionWhoseFoundersHaveMetDoesNotAskForThem`

## How it showed

All five nodes of a restored region were ready, and for a moment the `fenced` alarm still said "its founders must start".

## What caused it

It said so until the fence had a number, which the leader gives it up to a quarter of a second after its election.

## How it was fixed

Once a node has met its region, the alarm says that the leader has yet to number the fence.

## What it cost

Nothing.
