# Keys that left home at level 1 do not reach a purse after the switch

- Kind: crash or hang
- State: fixed
- Test: `audit.TestAFirstLoadThatIsAtSeaAtTheSwitchOpensItsPurse`, `audit.TestAKeyThatIsAtSeaAtTheSwitchReachesThePurse`

## How it showed

`drill upgrade` at full size did not end: over 160 errands waited for a purse to open. Their loads had left at level 1, and landed after the switch.
Each was returned, and its payer was told, falsely, that every key of the purse had been revoked.

## What caused it

From the switch on, a purse [takes a key only by a deed](../purse-anchors.md). A load or a change of keys of level 1 has none. It may be at sea at the switch, or come from a home that hears of that weeks later.

## What was tried

To trust such words until the first record of level 2 from their home would still return a load that this had overtaken. Statements do not say whether their author has switched.

## How it was fixed

At its switch a region tells each peer where its records of level 1 end. A purse with no anchor takes the keys that any record before that lists. Until the peer has heard, that means the rest of the generation.

## What it cost

One control record for each pair. A purse of level 1 stays open to a thief of its home's keys until that record has come.
