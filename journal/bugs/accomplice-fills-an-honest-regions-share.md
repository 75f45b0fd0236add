# An accomplice with forged money can get his region's large exports refused

- Kind: security
- State: open
- Test: `ledger.TestAnAccompliceWithForgedMoneyCannotStopHisRegionsLargeExports`

## How it showed

With no caps, a captured region paid a fortune to a member of an honest one, who paid it on to a third. The third then refused large payments
from the honest region. They went back to their payers, and nothing was lost.

## What caused it

A peer's share of a region's holdings counts all that its members send, and the destination cannot tell forged money from true.

## What was tried

Keeping part of each share for small payments was built, and [protects those](an-accomplice-stopped-his-regions-small-payments.md). This test still fails with it.
Holdings are bounded and the accomplice can pay any amount that an honest member can, so room kept for larger payments is only used up sooner. Even the small ones'
room gives way to tens of millions of payments. A cap on the captured region prevents all this, since the fortune then never arrives.

## Known issue

Where the trustees have set no caps, a captured region with an accomplice in an honest one can get that region's large payments to a third
refused, until the trustees take the forged money back. Set a cap on every region.
