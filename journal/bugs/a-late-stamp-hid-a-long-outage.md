# A late stamp hid a long outage, and lost machines spent

- Kind: lost data
- State: fixed
- Test: `consensus.TestALateStampFromBeforeAnOutageDoesNotHideIt`

## How it showed

An independent review attacked [the last fix to the hold](one-slow-clock-hid-a-long-outage.md). After a week off, with all five clocks right,
and two leaders lost in quick succession, the region took a payment and its log told of no outage.

## What caused it

Once the clocks had agreed with a node's logged time, it took every later jump for clocks that were set. But the next leader could replace its
entry for the outage with one from before, which only that leader had held. That set its time back a week, and the jump forward then counted for nothing.

## How it was fixed

A stamp that sets a node's time back by more than 15 s must be borne out by the clocks afresh.

## What it cost

A region may be held without need if its clocks are set far ahead just as a node that was catching up takes the lead.
