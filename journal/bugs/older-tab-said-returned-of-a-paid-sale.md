# An older tab said "Returned" of a sale that another tab had since paid

- Kind: wrong answer
- State: fixed
- Test: `web.TestAnOlderTabTellsThatAnotherHasPaidASaleThatCameBack`

## How it showed

A tester of [an earlier fix](phone-could-not-pay-a-sale-that-came-back.md) found it in Chromium. One tab sent a sale from home, and the money came back. A second tab paid
the code from the purse. The first opened the code's link again, and said only "Returned", so the buyer might have paid cash as well.

## What caused it

A scan looked for returned money among the orders on the disk, but for a payment among those in the tab's memory, which lacked the second tab's.

## How it was fixed

Both look on the disk, and the tab takes up the order that it finds there. That order's screen asks the region, as any does.

## What it cost

A read or two of the device's disk at each scan.
