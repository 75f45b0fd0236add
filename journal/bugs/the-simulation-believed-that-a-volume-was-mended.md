# The simulation believed a node that said a volume was mended

- Kind: weak check
- State: fixed
- Test: `sim.TestEveryPromiseHoldsOnFixedAndFreshSeeds`

## How it showed

In a full run of `make mutants` at ef968b82, the planted bug `rot-is-never-mended` survived a test that it named.

## What caused it

It asked the node whether anything was rotten. It read the disks only while replacing them all, so a catch needed a lucky seed.

## How it was fixed

When a step of repair strikes a volume off the list, the simulation reads that volume from the disk. It draws no dice, so no seed's story changes.
The planted bug is caught again.

## What it cost

Nothing.
