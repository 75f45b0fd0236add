# A long purse was charged a forgery that it had just refunded

- Kind: lost data
- State: fixed
- Test: `audit.TestAMemberWhoWorksWithAThiefGainsNothing`

## How it showed

By telling the same stories of a long purse and a short one. Ada's purse held 60 of her own and a forged 80, which she refunded between the draft and its booking.
A short purse kept her 60. A long one was emptied, and a second round then repaid it 80.

## What caused it

[The fix for long purses](a-theft-from-a-very-long-purse-is-not-worked-out.md) spared all their forgeries, and took the sum by a charge to the purse itself.
That names no payment, so it cannot allow for a refund. It also counts as made in full, though it found only 60.

## How it was fixed

A long purse is spared only as much as its stretches show that the thief spent. The rest is taken back by name, as from a short one.

## What it cost

Nothing.
