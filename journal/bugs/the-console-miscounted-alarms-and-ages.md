# The console miscounted alarms, and gave old figures as new

- Kind: wrong answer
- State: fixed
- Test: `web.TestTheAlarmsTileCountsTheAlarmsOnScreen`

## How it showed

A model acting as a tester saw the Alarms tile say "Unknown" above four banners, "Last contact" jump from now to three minutes at a cut, a region "Now, 5 of 5" 45 s after it lost three nodes, and "about 10 s left" for imports that awaited a boat.

## What caused it

The tile counted only what nodes raise themselves. "Now" stood for any link that was up and any answer of the last minute. The estimate used a rate that outlasts its cargo.

## How it was fixed

The tile counts the banners. Both tables give true ages, and the column is *Last message* (`web.TestALinkThatIsUpShowsTheAgeOfItsLastMessage`). No time is given for cargo from an island with no link. Regions are still asked once a minute, to spare the satellite.

## What it cost

Nothing.
