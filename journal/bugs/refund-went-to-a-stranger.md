# A refund went to a stranger after a restore

- Kind: wrong answer
- State: fixed
- Test: `web.TestThePagesBelieveNothingThatARestoreForgot`

## How it showed

A till's refund form stayed open while its region was restored. Another buyer then paid the stall. The refund went to that buyer, and the till said
that the first had been refunded.

## What caused it

A refund names its payment by the number of a line, and a restore gives forgotten numbers to other lines. An order's generation guards against that,
but the page signed for the newest generation that it knew, and signed again if the region turned the order away.

## How it was fixed

The form notes the generation in which it read the line (`Region.pin`). The refund is signed for that generation alone and never afresh, so a restored
region turns it away.

## What it cost

A refund form that was open across a restore must be opened again.
