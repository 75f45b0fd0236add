# Fast clocks made room under a renewed cap

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAPaymentThatFastClocksDatedMakesNoRoomUnderARenewalThatALossFollowed`, `audit.TestACreditThatFastClocksDatedMakesNoRoomInALaterCountWhenItIsTakenBack`, `losses.TestStoriesThatOnceWentWrongEndWell`

## How it showed

A model read [the fix for a lost history's dates](../forgotten-exports.md#what-the-simulation-found). A payment that fast clocks had dated still made room under a later renewal of the cap, if a restore followed that renewal. So did a credit from before the renewal, when it was taken back.
It also searched 3,000 stories of balanced trade. In three, that fix left the cap full: a peer's restore brought back trade in both directions, and only the credits were counted.

## What caused it

The fix asked whether a loss had followed the count's start. That does not say which loss forgot the payment.

## How it was fixed

A count keeps the index that each stream of exports had reached when it began. A correction makes room only for an export beyond that.
A count that begins while restored books replay their amendments starts at the next generation.

## What it cost

Two more numbers in each capped peer's row. A region that is rolled back unawares uses its indexes again, so until its restart only dates place its forgotten payments.
