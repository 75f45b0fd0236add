# Fast clocks hid a blackout after a restart

- Kind: wrong answer
- State: fixed
- Test: `courier.TestARegionWithNoQuorumAndWrongClocksStillSaysSo`

## How it showed

A tester, which was a model, brought two of a region's machines back with clocks three days fast. Another region went on showing "5 of 5" and no alarm, though [that was thought fixed](a-wiped-clock-hides-a-blackout.md).

## What caused it

The second copy of the report was dated by the region's time. But a node that has restarted with no majority puts that forward to its own clock, so no copy was made. The test's node did not do so.

## How it was fixed

The copy is dated by the last stamp in the log and the steady clock. Ten seconds are added, the most that an idle region leaves between stamps, so that it outranks the last healthy report. The test's node now tells the time as a restarted one does.

## What it cost

Nothing.
