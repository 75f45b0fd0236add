# Tests in shards

## The problem

`make test` took 17 minutes, in four serial stages. Most tests wait on real nodes and timers. One at a time they leave the machine idle, and all at once they starve each other into elections.

## What was built

[The suite](../internal/lab/suite) cuts the tests into shards, and pins each to cores of its own. The simulation and the searches read no real clock, so they run on every core at idle priority.

## Why it takes nine minutes, and not six

From one run at 3862605b, in a fresh clone on 32 cores, leaving out a shard that hung:

| | |
|---|---|
| Tools, lint and builds | 66 s |
| Shards | 495 s |
| Core-seconds reserved for the pinned shards | 12,900 |
| Those that they used | 6,000 |
| Those that the simulation and the searches used | 3,100 |

Six minutes would leave the shards 294 s, or 9,400 core-seconds, for 9,100 of work. Every core would be full throughout, and real-time regions fail on full cores.
So tighter packing was not tried. The tests must first do less work, and the simulation's profile is flat. About a quarter of it was allocation and collection, so its tests now collect as seldom as `cmd/sim` does. That gain was not measured alone.
