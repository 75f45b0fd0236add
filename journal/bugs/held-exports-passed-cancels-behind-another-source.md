# Exports that a cap held passed cancels that were queued behind another source's

- Kind: wrong answer
- State: fixed
- Test: `ingress.TestHeldExportsWaitWhileTheirControlMayBeQueuedBehindAnotherSources`

## How it showed

A model acting as a tester had a cap hold 115,000 payments of one source and 20 of another, and cancelled them all. One drive brought a higher cap and every cancel. The 20 were paid while it was being unloaded.

## What caused it

[The wait for control](held-exports-passed-cancels-on-the-same-drive.md) ended once a source's own had stood still for 30 seconds. An unload takes one source after another.

## How it was fixed

The wait also lasts while any other source's control comes that was already missing when it began.

## What it cost

If a source's control is truly lost, its held exports wait for the other sources' backlogs of control to end or stand still. A hostile region that trickles its own can stretch that until the lost control comes again.
