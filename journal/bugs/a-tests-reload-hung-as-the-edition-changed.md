# A test's reload hung as the edition changed

- Kind: weak check
- State: fixed
- Test: `web.TestNoDebuggerIsAttachedToAServiceWorker`

## How it showed

In a full run, `TestAWalletOfTheLastReleaseGoesOnThroughAnUpgrade` waited 90 s for the till's first reload after the upgrade. A model acting as a developer traced it.

## What caused it

The first guess was that the new service worker had been left waiting, which Chromium does if a page loads just as the install ends. That would stop the test on the next line, and not in the reload.

A probe served the real `worker.js` with one empty page, changed the edition over and over, and reloaded within 30 ms of the end of each install. Several copies ran on four busy cores.
Some reloads never ended, although the new worker was active. chromedp attaches a debugger to every worker of a tab, and the hang needs that:

| Debugger | Reloads | Hung |
|---|---|---|
| Attached | 377 | 8 |
| Not attached | 443 | 0 |

The likely reason is that Chromium stops an outgoing worker with a debugger even if it has just been sent a request. Its source was not at hand. A member's browser has no debugger.

## How it was fixed

Test tabs attach to no worker, which covers every load of every page. Before a test reloads or leaves a page, it also waits until no worker is about to replace another.

## What it cost

Nothing. In tests an idle worker now stops after half a minute, as it does on a phone.
