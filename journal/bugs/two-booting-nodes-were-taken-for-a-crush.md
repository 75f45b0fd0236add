# Two booting nodes were taken for a crush

- Kind: load
- State: fixed
- Test: `phone.TestThePhonesFailOverAsTheTableSays`, `web.TestThePagesFailOverAsTheTableSays`, `server.TestThePortIsBoundBeforeTheNodeIsOpenedAndFreedIfThatFails`

## How it showed

In floods with two nodes down, about three seconds at their return had a p99 of up to 8.8 s. A tester, which was a model, followed the 43 slow scans of one run, and all told one story.

## What caused it

Browsers were still repeating their dials to the silent machines. The closed ports sent those to the next address, 13,000 in three seconds at full size, and a queue formed there.
That door then held a first dial, since it expected the phone's hedge. But both hedges met the closed ports, which the wallet took for a crush, and it stood back. Each waited for the other, for up to eleven seconds.

## How it was fixed

A node binds its port before it opens its store. A wallet stands back after three failures, or after two that were too slow for closed ports. See [coming and going](../coming-and-going.md).

## What it cost

In a crush, a phone whose hedges are reset quickly makes one more dial. In the door's model, at three times the peak, goodput fell from 0.76 to 0.71.
While a store opens, its port is silent and not closed, for 30 s at most, so a client leaves it by its hedge or its timeout.

## What is left

From the machine's start until the program's, the port is still closed.
