# An open wallet that polled kept the old pages for minutes

- Kind: crash or hang
- State: open
- Test: `web.TestARequestToAnotherIslandPassesTheServiceWorkerBy`

## How it showed

A model found it behind a test of upgrades that failed now and then. The new edition's worker was installed, and did not take over.

## What caused it

The worker's routes matched only its own origin, so each request to another island woke it. Chromium keeps a busy worker for up to five minutes.

## What was tried

A last route, `*://*:*/*`, sent those requests straight to the network, and the test passes with it. It was taken out again as a precaution.

In a full run with that route, at a load of 500, one tab stopped answering while its test waited for the worker to be activated. That had not been seen before.
The test could read neither the page's text nor its requests, and it took 326 s, which fits three waits of 90 s. So the page's process had most likely crashed or hung.
A tab that is crashed on purpose also leaves a script unanswered. A failed install would not, so that first guess does not fit. The kernel had killed nothing for memory, and Chromium's crash reports had gone with the test's folder.

With the route, no tab crashed in about 60 first visits to real nodes, or in 357 activations on an empty page that kept sending and aborting requests to two origins.
That is too few to clear the route of a failure that came once in hundreds of enrolments. Nothing shows that it was the cause, either.
A tab has since [fallen silent without the route](a-silent-tab-was-reported-as-an-empty-page.md).

## Known issue

A member keeps the old pages for up to five minutes longer. The test checks the route that Chromium takes, and not the time of a takeover.
