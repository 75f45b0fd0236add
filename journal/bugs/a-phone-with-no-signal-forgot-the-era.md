# A phone with no signal could not pay after its region's time was put back

- Kind: crash or hang
- State: fixed
- Test: `web.TestAPhoneWithNoSignalPaysAfterTheRegionsTimeWasPutBack`

## How it showed

One shard of the browser tests put a region's clocks 400 days ahead and back again, and then had a phone pay by code. The till was told that the order's deadline had passed once already.
It would have been so for 400 days.

## What caused it

Such an order must name the region's era. The wallet knew that only from an answer to the open page, and a page that opens with no signal has had none.

## How it was fixed

The device saves a region's era, once that is past the first.

## What it cost

A phone that has been out of touch since the time last went back has its code refused as late. It must be online once.
