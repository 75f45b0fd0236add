# One traveller spends the budget that all his region's purses share

- Kind: security
- State: open
- Test: `node.TestOneTravellerCannotMakeTheOthersOfHisRegionWait`

## How it showed

While disks were low, one purse wrote all that it might, and then a purse from the same region that had written nothing had to wait. While disks have room it takes two.

## What caused it

All of one region's purses draw on one budget, and the first to come use it up.

## What was tried

Nothing. A floor for every purse would not do, since a region can open 100,000 for nothing. One for purses that hold money might.

## Known issue

Two travellers, or one while disks are nearly full, can keep the other travellers from their island from paying in a region. A registrar there can freeze them, or exempt an honest traveller.
