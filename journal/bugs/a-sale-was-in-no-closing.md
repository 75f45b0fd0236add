# A sale was in no closing: the evening before the first, or after lost lines

- Kind: wrong answer
- State: fixed
- Test: `web.TestAFirstClosingAfterMidnightHasTheEveningsSales`, `web.TestATillKnowsLostLinesFromThoseThatTookTheirNumbers`

## How it showed

A model acting as a tester made a device's first closing just after midnight. It said 0.00, and no closing had the evening's sales.
Also, a closing was made with the clocks 400 days ahead, and the region was then restored. The next sale was in no closing.

## What caused it

A first closing began at midnight. After a restore, a line counted as closed if its number and its date were both within the last closing. After a rollback only its number counted.

## How it was fixed

A first closing begins with the previous day. A closing keeps a digest of each line, and the next begins after the newest line that still matches. See [the decision](../closings.md).

## What it cost

A device keeps up to 50,000 digests. The closing that follows one of an earlier release still goes by number and date.
