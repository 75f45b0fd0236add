# After a blackout that wipes the clocks, a phone with no signal cannot pay by code

- Kind: crash or hang
- State: open
- Test: `web.TestAPhoneWithNoSignalPaysAfterABlackoutThatWipedTheClocks`

## How it showed

A model acting as a tester put a phone in flight mode, and restarted its region with all clocks at 1970. The till then said of a new code: "The code has run out".

## What caused it

From level 4 such a start [begins an era](../late-orders.md#deadlines-after-a-blackout). The phone names the last era that it heard of, so its orders expire.

## What was tried

Two mends were weighed, and neither was built. A code could name no era, but it would then be turned away after the time has been put back.
Or the till's link could carry the region's era and time, with the phone taking the earlier of that time and its own. That changes the link, and looks sound.

## Known issue

Nothing is paid, and the till says so. The phone pays again once it has reached its region.
