# Keys that left home at level 1 do not reach a purse after the switch

- Kind: crash or hang
- State: open
- Test: `audit.TestAFirstLoadThatIsAtSeaAtTheSwitchOpensItsPurse`, `audit.TestAKeyThatIsAtSeaAtTheSwitchReachesThePurse`

## How it showed

`drill upgrade` at full size did not end: over 160 errands waited for a purse to open. Their loads had left at level 1, and landed after the switch.
Each was returned, and its payer was told, falsely, that every key of the purse had been revoked.

## What caused it

From the switch on, a purse [takes a key only by a deed](../purse-anchors.md). A load or a change of keys of level 1 has none. It may be at sea at the switch, or come from a home that hears of that weeks later.

## What was tried

Nothing yet. Words without a deed could go on governing purses that have no anchor, until their home is known to have switched. Those purses would be open to a thief of home's keys for that long, as at level 1.

## Known issue

Once a region has switched, a first load from a region that had not is returned, with a wrong reason, and a device that was added there cannot spend an existing purse. No money is lost. Load the purse again once both regions have switched.
