# An entry was dated before a pause of all five nodes

- Kind: wrong answer
- State: fixed
- Test: `consensus.TestAnEntryIsNotDatedBeforeAPauseOfAllTheNodes`

## How it showed

A tester of the core found it, as a lead. All five nodes paused for a minute. The leader dated its next entry a minute early, so an order or an import whose deadline
had passed in the pause would have been applied.

## What caused it

The followers' last messages had waited through the pause, and the leader took their clocks' readings for fresh ones. A date that is up to five minutes ahead of the clocks waits for them.

## How it was fixed

A message's timestamps show how late it may be. If that is over a second, it changes the last reading of its sender's clock only as far as it proves that wrong.

## What it cost

Nothing.
