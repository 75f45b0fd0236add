# The corrections can leave forged money in a purse

- Kind: wrong answer
- State: open
- Test: `audit.TestNoForgedMoneyIsLeftInAPurse`

## How it showed

A thief forged a load of 500 and paid it out of the purse. The cure stranded that payment, and it came back after the confirmation had been
made. The purse kept the 500. Likewise when only some of a purse's corrections were booked, and the rest were drafted afresh.

## What caused it

What left a purse before the cure is not taken back from it. A payment that is still pending counts as having left. And a forgery that has been
booked is no longer listed, so the spending that it accounted for is counted again for the next.

## What was tried

Nothing was built. To count no pending payment would take the member's own money whenever one was delivered. To wait for them all would let a
thief put the corrections off. As it is no member loses, and the sum is booked as held twice.

## Known issue

After a cure for stolen keys a travel purse may keep forged money, which the cooperative books as its loss. Confirm once the purse's payments have
settled, and approve all the drafts of one run.
