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

## What was tried

[Shedding late hedges](late-hedges-prolonged-a-stall.md) shortened the recovery, and left nearly as many scans unanswered.

The drill's phones were then made to keep trying a read for thirty seconds. [At half the rate on a busy machine](../under-load.md#a-stall-of-the-whole-region) that left 45 unanswered in place of 22,088, but recovery took 19.3 s in place of 12.7.
It would also keep a crowd retrying long after an overload. So the wallet was not changed.

## Known issue

If a whole region stalls for many seconds, a member who scans a code meanwhile, or just afterwards, may be told that it is not answering, and must scan again. Nothing has been sent or paid.
