# One lost volume kept the rest from the follower

- Kind: lost data
- State: fixed
- Test: `follower_refill_part.txtar`

## How it showed

A model acting as a tester found it, in two runs of two. A follower began on a restored region before the refill. With volume 1 given up, the nodes had volumes 2 to 6, and the copy had none until its daily base.

## What caused it

A node told the follower only whether it had every volume.

## How it was fixed

It says which it lacks, and the follower takes a base once the node has one that the copy has not. The tester's script passes unchanged.

## What it cost

A follower that runs during a long refill takes one base after another until that ends.
