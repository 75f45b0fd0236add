# A wiped clock hides a blackout, and drops other regions' alarms

- Kind: wrong answer
- State: fixed
- Test: `courier.TestARegionWithNoQuorumAndWrongClocksStillSaysSo`, `courier.TestWhatABoatBroughtOutlastsABlackoutThatWipesTheClocks`

## How it showed

A tester, which was a model, brought two of a region's machines back from a blackout with clocks three days behind. Another region went on showing "5 of 5" and no alarm.
With all five back, the report that a boat had brought of another region's dead node was gone from every node.

## What caused it

With no leader, a node dated and judged reports by its machine's clock alone. So its distress was dated before its last healthy report, which outranked it, and the saved reports were refused as from the future.
Writing the test showed the twin: a fast clock dated the distress in the future, and every listener refused it.

## How it was fixed

A machine's clock can now only put the region's time forward. Saved reports are not judged by date again.
If the clock is over an hour ahead of the region's time, a node with no leader also sends a copy that has the region's time. The listener keeps the later of those that it believes.

A counter in place of the date was weighed and not built. It needs a new format, so it would wait for the switch, and a region that lost its disks would have to learn its own count from others.
The region's time alone was not enough either. A lone survivor that had been away for a week would be outranked by the healthy reports of that week.
The first try sent both copies in one call, which a listener refuses.
The half for fast clocks did not hold on a node that had restarted, and [needed a second fix](fast-clocks-hid-a-blackout-after-a-restart.md).

## What it cost

A second call to each listener, after a blackout of over an hour. With wiped clocks the distress has the date at which the blackout began, so after a day it shows as `region_silent` too.
A lone survivor that is both stale and wrongly set is still outranked, and so is a fast clock's report on a drive. Then the region falls silent within a day.
