# With a few payments, an accomplice stopped all his region's exports

- Kind: security
- State: fixed
- Test: `ledger.TestAnAccompliceWithForgedMoneyCannotStopHisRegionsExports`

## How it showed

With no caps, a captured region paid a fortune to a member of an honest one, who paid it on to a third in some fifty payments. The third then refused
even a payment of 7 from the honest region.

## What caused it

A peer's share of a region's holdings could be filled to the last unit, by payments of any size.

## How it was fixed

The last quarter of a share takes only payments of at most one part in 2²⁴ of what is left. Among 40 regions that begins at some 860,000 minor units. To bring it
down to 10,000 takes over 70 million payments. [Larger payments are still refused](accomplice-fills-an-honest-regions-share.md).

## What it cost

Large payments have three quarters of the room that they had, which is still far more than all true money.
