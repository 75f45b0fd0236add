# A simulated network does not recover after a disk is vouched for

- Kind: crash or hang
- State: open
- Test: `sim.TestANetworkRecoversAfterADiskIsVouchedFor`

## How it showed

The simulation's fresh seed 8902544211310719923 fails, at 54cc4d8e too. After a storm an operator vouches for one disk of region 2. An order there is still unanswered 110 s later, and exports are unsettled.

## What caused it

That is not known. It may be the product, or the simulation's operator.

## What was tried

Nothing yet. `go run ./cmd/sim --replay 8902544211310719923` tells the story.

## Known issue

A region may stay stopped after many faults and a `vouch`.
