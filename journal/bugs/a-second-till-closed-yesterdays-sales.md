# A second till's first closing counted yesterday's sales again

- Kind: wrong answer
- State: fixed
- Test: `web.TestATillThatIsNewTodayDoesNotCloseYesterdaysSales`

## How it showed

A model acting as a tester closed one till, and the next day a new one. It had the sales of both days. The last release had only the second day's.

## What caused it

Every first closing began with the previous day, for the sake of a stall that shuts after midnight.

## How it was fixed

It begins with today, unless the till was already on this device before yesterday's last line. See [the decision](../closings.md).

## What it cost

A device keeps one more number. Devices still do not share closings.
