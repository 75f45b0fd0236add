# An open wallet that polled kept the old pages for minutes

- Kind: crash or hang
- State: fixed
- Test: `web.TestARequestToAnotherIslandPassesTheServiceWorkerBy`

## How it showed

A model found it behind a test of upgrades that failed now and then. The new edition's worker was installed, and did not take over.

## What caused it

The worker's routes matched only its own origin, so each request to another island woke it. Chromium keeps a busy worker for up to five minutes.

## How it was fixed

A last route sends those requests straight to the network. The test checks the route that Chromium takes, and not the time of a takeover.

## What it cost

Nothing. A worker that an earlier release installed keeps its own routes, so the upgrade to this release can still be late.
