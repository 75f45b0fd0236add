# The corrections can leave forged money in a purse

- Kind: wrong answer
- State: fixed
- Test: `audit.TestNoForgedMoneyIsLeftInAPurse`

## How it showed

A thief forged a load of 500 and paid it out of the purse. The cure stranded that payment, and it came back after the confirmation had been
made. The purse kept the 500. Likewise when only some of a purse's corrections were booked, and the rest were drafted afresh.

## What caused it

What left a purse before the cure is not taken back from it. A payment that is still pending counts as having left. And a forgery that has been
booked is no longer listed, so the spending that it accounted for is counted again for the next.

## How it was fixed

The books remember what each correction spared, and a confirmation counts that only once. It also compares the total with what the thief proves to have
spent, and `corrections` drafts a charge for any excess. It says NOT FINAL, and does not exit 0, while a payment that it counted is pending.

A review found that this held only for the thief's own payments. If the purse had been sent home, or its owner had paid, the correction found it empty, said
nothing more, and all 560 came back. Now whatever is pending counts as spent until it has settled, whoever sent it, and no charge is drafted meanwhile.

## What it cost

Confirmations have new fields. The trustees may need a second round, and until then the purse can spend what came back, unless it is frozen.
