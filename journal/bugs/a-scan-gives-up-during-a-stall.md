# A scan gives up during a stall of ten seconds

- Kind: load
- State: open
- Test: `phone.TestAScanIsAnsweredAfterAStallOfUnderTenSeconds`

## How it showed

A tester ran `drill steady --phones --freeze 5 --stall 10s --seed 9887849365`, and 51,714 payments went unanswered, where everyone should be answered.
In five later runs every such payment was a scan that had given up. No order had been signed for it, and every order that was sent got its answer.

## What caused it

The wallet asks who the payee is before it offers to pay. It gives that read up after eight seconds of silence, or at the first failure after four, and the drill's phones do the same.
So a scan in the stall's first two seconds cannot succeed. Most of the later ones fail too, in the crush when the nodes go on, and are too old to try again.

The crush is made of some 300,000 dials. A phone that is not answered dials every node, and its browser goes on after the page has hung up. So recovery takes 12 s or more, where ten are wanted.

## What was tried

Nodes were made to shed a handshake for their own name if it was over 100 ms old and others were waiting. [On a quiet machine](../under-load.md#a-stall-of-the-whole-region) that neither shortened the recovery nor answered more scans, so it was undone.

The drill's phones were then made to keep trying a read for thirty seconds. [At half the rate on a busy machine](../under-load.md#a-stall-of-the-whole-region) that left 45 unanswered in place of 22,088, but recovery took 19.3 s in place of 12.7.
It would also keep a crowd retrying long after an overload. So the wallet was not changed.

## Known issue

If a whole region stalls for many seconds, a member who scans a code meanwhile, or just afterwards, may be told that it is not answering, and must scan again. Nothing has been sent or paid. At 4,000 payments a second, a stall of ten seconds is followed by twelve or more of slow answers.
