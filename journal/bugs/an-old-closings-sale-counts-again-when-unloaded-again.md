# A sale that the last release closed counts again if it is unloaded again

- Kind: wrong answer
- State: open
- Test: `web.TestASaleThatTheLastReleaseClosedIsInOneClosingThoughUnloadedAgain`

## How it showed

A model found it while fixing [the same for today's closings](a-sale-unloaded-again-was-in-two-closings.md). After a rollback, a sale from abroad that comes again is in a second closing.

## What caused it

The closings of 0.2.0 kept no export ids, so such a line looks like any new sale from abroad.

## What was tried

Corrections count as other money on such a device. To treat imports so would leave every later sale from abroad out of its closings.

[The floor](../floor.md) was expected to close it, and does not: the closing is stored on the device. It takes a rollback, with no restore, to before a closing that the pages of 0.2.0 made.

## Known issue

It is in [the limits](../../docs/limits.md#known-issues).
