# Cargo never crossed two relays if every region was off between its windows

- Kind: crash or hang
- State: fixed
- Test: `links.TestCargoCrossesAChainOfRegionsThatAreAllOffBetweenWindows`, `links.TestAllCargoSettlesOnceFaultsEnd`

## How it showed

[The simulation of links](../link-simulation.md) found it in 3 of its first 32 stories. It has not been run on real processes.

## What caused it

A relay that knows no route passes cargo on only once it has held it for half an hour. A restart or a new leader began that wait again.

## How it was fixed

Cargo that a node finds on its disk, or has from a sibling, may be of any age. A peer that is tried on a guess gets a sample of it at once.

## What it cost

That sample may go half an hour sooner than it did.
