# A tab that answered nothing was reported as an empty page

- Kind: weak check
- State: fixed
- Test: `web.TestAFailureTellsACrashedTabFromAnEmptyPage`

## How it showed

In a full run at a load of 200, a story of `TestThePagesBelieveNothingThatARestoreForgot` waited in vain for the form that adds a device. The failure showed no text and no requests, which looked like a module that the node had failed to serve. A model acting as a developer traced it.

## What caused it

The page was not empty. Its frame has text without any script, and it had finished loading. The story took 298 s, which fits three waits of 90 s: one for the form, and two for the failure's own readings, whose errors were dropped.
So the tab's process had crashed or hung. [That was seen once before](a-polling-wallet-kept-the-old-pages.md), when the node had no event loop and the pages hedged otherwise.

**Why the tab fell silent is not known, and it may happen again.** The kernel logged no kill. A reading of the code that this screen runs found no loop that never yields.
855 loads of the wallet, by three browsers on ten busy cores, did not bring it back, which is too few to clear anything.

## How it was fixed

Only the report is mended. A wait that fails now says one of these: the page's URL, state, text and requests; that its process ended, and with what code; that it answered once its script was stopped, which puts the fault in the pages; or that it is stuck in the browser.

## What it cost

Nothing.
