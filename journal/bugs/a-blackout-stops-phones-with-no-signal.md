# After a blackout that wiped the clocks, a phone with no signal could not pay by code

- Kind: crash or hang
- State: fixed
- Test: `web.TestAPhoneWithNoSignalPaysAfterABlackoutThatWipedTheClocks`, `web.TestALinksEraAndTimeNeverLengthenTheLifeOfACode`

## How it showed

A model acting as a tester put a phone in flight mode, and restarted its region with all clocks at 1970. The till then said of a new code: "The code has run out".

## What caused it

From level 4 such a start [begins an era](../late-orders.md#deadlines-after-a-blackout). The phone names the last era that it heard of, so its orders expire.

## How it was fixed

From the second era on, a till's link gives the region's era and time. A phone that knows only an earlier era names the link's, and counts its five minutes from the earlier of the two times.
That also covers a phone that has missed a step back of the time. It keeps nothing of the link's word, so a false link can spoil only its own sale.
A code could instead have named no era, but it would then be turned away after the time has been put back.

## What it cost

The square is some 25 characters larger in such a region, and changes every 30 seconds. A typed short code carries no era, so a phone that has missed one must scan.
