# After many blackouts, stale clocks took a region back ten days

- Kind: wrong answer
- State: fixed
- Test: `clock.TestBlackoutsThatAreNoLongerInDoubtDoNotLetStaleClocksTakeTheDateBack`

## How it showed

Machines that started from the date of their last update moved the region's time back, with no alarm. Lapsed orders were good again.

## What caused it

Every true blackout counted as a jump that might yet be undone, for ever.

## How it was fixed

A jump can be undone only while its alarm stands.

## What it cost

Clocks that were fast for longer than they were wrong by no longer bring the time back when they are set. `clock_wrong` is then raised, and the operator runs `confirm-time`.
