# After one region's restore the simulation stopped judging the others

- Kind: weak check
- State: fixed
- Test: `sim.TestEveryPromiseHoldsOnFixedAndFreshSeeds`

## How it showed
By reading. Once any region had been restored or had forked, an export between two others could have been credited twice and lost once, or an answer of theirs
forgotten, and only the network's totals would have been looked at.

## What caused it
The record of every export and every order was thrown away, and not just that of the stricken region.

## How it was fixed
Only the stricken region's orders, and the exports to and from it, are given up. All others are followed to the end, and its peers may no longer skip each other's cargo
as retired. Some 400 fresh seeds showed no bug behind this.

## What it cost
Nothing.
