# One slow clock hid a long outage, and lost machines spent

- Kind: lost data
- State: fixed
- Test: `consensus.TestOneWrongClockHidesNoOutage`, `consensus.TestAnOutageLastsUntilAMajorityIsBack`, `consensus.TestARegionThatKeepsRunningTellsOfNoOutage`, `consensus.TestAnOutageIsToldByANodeThatRestartedBeforeItsEntryWasLost`

## How it showed

An independent review attacked [the hold after a long outage](lost-machines-spent-after-a-restore.md). After a week off, with four clocks right, the log told of no outage if the fifth had stopped with the power and its node led.
If the leader had come back before the others, only the longer of its time off and its time alone was counted.
The other way round, a node that had once started with a wrong clock put a running region on hold when three clocks were later set ahead.
And a node that restarted forgot an outage whose entry could still be replaced.

## What caused it

The leader counted a jump of the date as an outage only up to what its own clock had said when it started.

## How it was fixed

No single clock has a say. From its start, a node counts every jump as an outage, until a majority of the clocks have once agreed with the logged time.
At a restart it looks for an outage in all the entries that are not known to be committed.

## What it cost

Nothing.
