# An accomplice with forged money can get his region's exports refused

- Kind: security
- State: open
- Test: `ledger.TestAnAccompliceWithForgedMoneyCannotStopHisRegionsExports`

## How it showed

With no caps, a captured region paid a fortune to a member of an honest one, who paid it on to a third. The third then refused all payments
from the honest region. They went back to their payers, and nothing was lost.

## What caused it

A peer's share of a region's holdings counts all that its members send, and the destination cannot tell forged money from true.

## What was tried

Nothing was built. Keeping part of each share for small payments would only make the accomplice send more of them. A cap on the captured
region prevents it, since the fortune then never arrives; the remaining fix is to require caps.

## Known issue

Where the trustees have set no caps, a captured region with an accomplice in an honest one can get that region's payments to a third
refused, until the trustees take the forged money back. Set a cap on every region.
