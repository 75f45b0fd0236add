# A parcel longer than every window never arrived if either end was off between them

- Kind: crash or hang
- State: fixed
- Test: `links.TestAParcelLongerThanEveryWindowReachesARegionThatIsOffBetweenThem`, `links.TestABacklogLeavesASourceThatIsOnOnlyForShortWindows`

## How it showed

A model acting as a tester [found it at a relay](short-windows-starved-a-relays-source.md). In [the simulation of links](../link-simulation.md), nothing crossed in 1,000 windows of six seconds at 128 kbit/s. Nor did a source's own backlog, if it was switched on into an open window.

## What caused it

Both ends kept a cut frame only in memory. A relay cannot make a parcel smaller, and a source did so only after a probe had failed.

## How it was fixed

The called keeps the beginning on disk. A relay looks for that parcel among those that are next to go, and sends it first. A source starts small if its first call finds exports over a minute old. The same cargo now takes 3 to 21 windows, in 200 stories.

## What it cost

One file for each peer, of a frame at most, synced at each cut. In a node's first five minutes it is also synced each second while a slow frame comes. Each node has its own, so a change of leader still costs a window.
