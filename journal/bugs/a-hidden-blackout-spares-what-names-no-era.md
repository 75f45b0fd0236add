# After a hidden blackout, a draft or an order with no era is taken though overdue

- Kind: wrong answer
- State: limit
- Test: `ledger.TestAnOverdueOrderThatNamesNoEraExpiresInAHiddenBlackout`

## How it showed

It is what a model left of [a slow clock that hid a blackout](a-slow-clock-hides-a-blackout.md). Until three clocks agree, the date is late by the length of the blackout.
The command line names no era in an order that it signs while its region cannot tell the time.

## What caused it

Only its deadline says when such an order ends. A draft names an era, but is spared.

## What was tried

[Three other rules](../late-orders.md#deadlines-after-a-blackout) were weighed. Each refuses orders that are in time: all the drafts on boats at each power cut, or every program that names no era.

## Why no fix is possible

Two right clocks and a slow one, after a day, read just as one right clock and two fast ones do after a second. So a region must take some overdue orders, or refuse some timely ones. None is paid twice.

## Known issue

The date is late until three clocks agree. Name the [era](../../docs/api.md) in each order that has a deadline.
