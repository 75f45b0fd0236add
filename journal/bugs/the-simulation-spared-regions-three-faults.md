# The simulation spared its regions three faults

- Kind: weak check
- State: fixed
- Test: `sim.TestEveryPromiseHoldsOnFixedAndFreshSeeds`

## How it showed

By reading. No disk was lost beside a dead leaver and another, no pin was damaged during a founding, and the operator never vouched falsely.

## What caused it

Every run had to recover, and after these a region need not.

## How it was fixed

Some runs now end with one of them, and demand only that nothing committed be lost or replaced. The operator dismisses the dead leaver when a status asks.
The false vouch is for one or two disks whose later runs a node beside them has logged; a vouch that no log contradicts is not defended.
The planted bug `vouch-overrules-the-log` is caught. Three hundred trials of each fault showed nothing wrong in the product.

## What it cost

Nothing.
