# An accomplice with forged money can get his region's large exports refused

- Kind: security
- State: fixed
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

## How it was fixed

The charter has [one cap for every pair](../caps.md). Founding and the switch to level 2 both demand it, and no order removes it. So the fortune never arrives.
The test's network now has such a cap. A network that is still at level 1 raises `no_cap`.

## What it cost

The trustees must renew the cap after their audits, or one-way trade comes to wait under it. The accomplice can still use up his region's room under a cap,
as any rich member can. Honest payments then wait, with an alarm raised, until the renewal. None is refused, and the test now includes that renewal.
