# A sale that 0.2.0 closed counts again if it is unloaded again

- Kind: wrong answer
- State: open
- Test: `web.TestASaleThatTheLastReleaseClosedIsInOneClosingThoughUnloadedAgain`

## How it showed

A model found it while fixing [the same for today's closings](a-sale-unloaded-again-was-in-two-closings.md). After a rollback, a sale from abroad that comes again is in a second closing.

## What caused it

The closings of 0.2.0 kept no export ids, so such a line looks like any new sale from abroad.

## What was tried

Corrections count as other money on such a device. To treat imports so would leave every later sale from abroad out of its closings.

A model then built a guess from the closing's totals: imports are repeats while they fit in the takings that the closing has lost. That gives what the test asks for, and was tried on a second story.
There the closing counted a local sale of 70.00, which the rollback forgot, while the 70.00 from abroad was still at sea. The guess left that sale out of every closing.
Both stories left the same closing on the device, but for its time, and both end with the same lines. The export was made before the closing in both, so its date would not tell either. No rule gets both right.

Today's pages could note an old closing's exports while its lines stand. That was not built: it does nothing for a rollback that comes before those pages first run, as in the test.

[The floor](../floor.md) was expected to close it, and does not: the closing is stored on the device. It takes a rollback, with no restore, to before a closing that the pages of 0.2.0 made.

## Known issue

It is in [the limits](../../docs/limits.md#known-issues).
