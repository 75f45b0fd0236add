# A scan gives up during a stall of ten seconds

- Kind: load
- State: fixed
- Test: `phone.TestAScanIsAnsweredAfterAStallOfUnderTenSeconds`

## How it showed

A tester ran `drill steady --phones --freeze 5 --stall 10s --seed 9887849365`, and 51,714 payments went unanswered, where everyone should be answered.
In five later runs every such payment was a scan that had given up. No order had been signed for it, and every order that was sent got its answer.

## What caused it

The wallet asks who the payee is before it offers to pay. It gave that read up after eight seconds of silence, or at the first failure after four, and the drill's phones did the same.
So a scan in the stall's first two seconds cannot succeed. Most of the later ones fail too, in the crush when the nodes go on, and are too old to try again.

The crush is made of some 300,000 dials. A phone that is not answered dials every node, and its browser goes on after the page has hung up. So recovery takes 12 s or more, where ten are wanted.

## What was tried

Nodes were made to shed a handshake for their own name if it was over 100 ms old and others were waiting. [On a quiet machine](../under-load.md#a-stall-of-the-whole-region) that neither shortened the recovery nor answered more scans, so it was undone.

The drill's phones were then made to keep trying a read for thirty seconds. [At half the rate on a busy machine](../under-load.md#a-stall-of-the-whole-region) that left 45 unanswered in place of 22,088, but recovery took 19.3 s in place of 12.7.
It would also keep a crowd retrying long after an overload.

## How it was fixed

A scan keeps its first copy for 22 s and lasts 30. It ends sooner only if it is turned away at once six times running. While every node is silent it makes four dials in five seconds, where it made six in three.
[Dead nodes](../dead-nodes.md#a-stall) has the figures.

## What it cost

A member whose region is silent for good is told so after 30 s, and not after eight.
