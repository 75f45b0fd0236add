# The till counted what was no sale, and left out a sale that a correction credited

- Kind: wrong answer
- State: fixed
- Test: `web.TestARequestAboutAMistakeIsNoSale`, `web.TestATradersOwnPurseIsNeitherACustomerNorATreasury`, `web.TestGivingBackATreasurysGrantTakesNothingFromTheTakings`, `web.TestATillKnowsLostLinesFromThoseThatTookTheirNumbers`

## How it showed

Models acting as testers found that the takings counted the 0.01 of a request about a mistake, and a payment from the trader's own purse. They left out a sale that a correction credited. The download named a treasury for a purse's load.
The model that fixed these found that giving back a treasury's grant lowered the takings, which the grant had never raised.

## What caused it

The till guessed from a line's kind and memo.

## How it was fixed

It goes by the line's `purpose`, in `till/trade.js`. A refund to a treasury counts only if the line that it refunds is a sale.

## What it cost

One read for each refund to a treasury, and one fewer for each export. A line with no `purpose`, as from an older node, still counts by its kind. Closings already made keep their totals.
