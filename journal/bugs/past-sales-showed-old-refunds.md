# Past sales showed only the refunds of the chosen days

- Kind: wrong answer
- State: fixed
- Test: `web.TestPastSalesShowWhatHasBeenRefundedByNow`, `web.TestARefundOfAnEarlierDaysSaleHasARow`

## How it showed

A model acting as a tester refunded 10 of a sale of 30, and the rest next day. Its row still said "10.00 refunded", and offered a refund. A refund that was cancelled next day still counted. The second day's list had no row for either.

## What caused it

The screen read only the chosen days, and a refund showed only on its sale's row.

## How it was fixed

It reads the later lines too. A refund of an earlier period's sale has a row of its own. The totals are still those of the chosen days.

## What it cost

A second read, of up to 50,000 lines. If there are more, the screen says that the refunds may be out of date.
