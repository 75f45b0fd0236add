# An old thaw ends a freeze that named a replaced purse

- Kind: security
- State: open
- Test: `ledger.TestAThawDoesNotEndALaterFreezeOfAReplacedPurse`

## How it showed

A model acting as a tester found it. A thaw of a visitor's current purse got no answer. Another registrar froze her anew, at her replaced purse's address. `resend` then applied the old thaw, and she paid.

## What caused it

A freeze [spreads to the current purse](../freezes-across-purses.md), but is noted as the last only of the purse that it names. So the thaw is not superseded.

## What was tried

No fix was built. The ledger could note it for the current purse in one line. But the deep audit must do the same, and it knows only which purse is current at the end of the history.
If that purse was frozen already, no line says where the freeze spread. So it needs a new kind of line, or one last freeze for the whole address.

## Known issue

It is in [the limits](../../docs/limits.md#known-issues).
