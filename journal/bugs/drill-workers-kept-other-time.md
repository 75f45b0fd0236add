# The drill's phones kept another time than its checker

- Kind: weak check
- State: fixed
- Test: `record.TestAWorkerReadsTheDrillsClockThoughTheWallClockWasStepped`

## How it showed
CI refused a whole session. Four drills with phones said that reads had seen payments before those were sent, and that every phone was
half a second late. The same tests had passed before, and passed afterwards.

## What caused it
Phones run in worker processes. Each process read the wall clock once, as it began, and counted on from there. If the wall clock was stepped
between the start of the drill and the start of a worker, their times differed by the step, and the checker put their calls in a false order.
No node was at fault.

We have no record of that machine's clock. But with the drill's own process set 500 ms behind its workers, all four tests
failed as they had in CI: the same promise, and a lag of 500 ms where CI had 509.

## How it was fixed
All of a drill's processes read the kernel's monotonic clock, plus one offset that the first chooses and the others inherit.
No limit, timing, workload or seed was changed.

## What it cost
Nothing.
