# The time stayed ahead for good after clocks were set one at a time

- Kind: crash or hang
- State: fixed
- Test: `clock.TestTheDateComesBackFromClocksThatWentAheadAndBackInSteps`, `clock.TestTheDateComesBackHoweverFiveClocksAreBrieflySetWrong`, `clock.TestSmallStepsRaiseTheAlarmOnlyIfTheyComeTogether`

## How it showed
The storm set a region's clocks wrong for two seconds, and right again. Its time was left 5 minutes and 3 seconds ahead, with `clock_wrong` on every node, until someone should confirm the time.
With steps of three minutes and then a jump of nine, it stayed 15 minutes ahead while `time_jumped` stood, though the runbook says that it then comes back by itself.

## What caused it
The time follows the middle clock, so it moves in steps as clocks are set. A step of under five minutes was forgotten at the next stamp. Clocks that were put right then asked
for more than could be undone, and were ignored like those that say 1970.

Steps back had a like fault. Each was taken off the time for which a jump is remembered, so the first could end that, and the rest of the jump was never undone.

## How it was fixed
A small step now wears off as time elapses, and steps that add up to over five minutes are one jump, with its alarm. What is left of a jump after a step back stays in doubt.
So the region forgets no more of a jump than the time that has passed since, apart from steps of under ten seconds.

Clocks that gain over five minutes more slowly than that still need `confirm-time`, as the runbook has always said. To the region, putting them right looks like clocks that have gone back to last month.

## What it cost
Short power cuts that follow each other closely and add up to over five minutes raise `time_jumped` for that long. A lone step of under five minutes is always waited out, with the time standing still. No format changed.
