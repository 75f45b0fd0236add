# A relay that was off between short windows starved a source

- Kind: crash or hang
- State: fixed
- Test: `links.TestARelayThatIsOffBetweenShortWindowsStarvesNoSource`

## How it showed

It was left over from [an earlier fix](short-windows-starved-a-relays-source.md). In [the simulation of links](../link-simulation.md), with room for one parcel in each window, the second source got none of 80.

## What caused it

A restart forgot whose turn it was, and the lowest region always went first.

## How it was fixed

The first turns are drawn by lot. A rota on disk would not do, since another node may lead next.

## What it cost

Such a relay is fair only on average.
