# A refund that home forgets is not collected from a purse that has gone home

- Kind: lost data
- State: fixed
- Test: `audit.TestARefundThatHomeForgetsIsCollectedFromAPurseThatHasGoneHome`

## How it showed

A tester of [a like fix](a-void-was-not-collected-from-a-purse-that-went-home.md) found it on real nodes. A purse got back both a payment of 15 and a refund of 5, and went home. Home was then restored to before the refund.
The correction found the purse empty, so the treasury of its region paid. The member kept 105 of her 100, and both regions had "nothing to correct".

## What caused it

If only home has lost history, a purse's debt is charged there up to its void refunds and no further, since the rest is on the other region's word alone. This refund was taken back as forgotten, and not made void.

## What was tried

Refunds that home no longer lists were counted towards that bound. Nothing changed: once such a refund has been taken back, neither confirmation lists it. That was not kept.
With no bound, a peer could have a member charged on its own word, which `audit.TestADebtThatARegionWhichLostNoHistoryClaimsIsTakenOnlyIfAskedAndOnlyFromWhatCameHome` forbids.

Left to try: a confirmation that lists what corrections have taken back, with its proof. That is a new format.

## How it was fixed

[Recovery was redesigned](../recovery-by-cases.md). The treasury advances what the empty purse must return, and home pays that debt out of what came back from the purse.

## What it cost

The trustees must approve the advance and the collection.
