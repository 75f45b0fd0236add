# The wallet counted a refusal as read while its tab was hidden

- Kind: wrong answer
- State: fixed
- Test: `web.TestARefusalThatComesWhileTheTabIsHiddenStaysOnTheFirstScreenUntilRead`

## How it showed

A tester of the clients found it in Chromium. A member pressed Pay while the nodes were paused, and went to another tab. The payment was refused, and the tab
was closed unseen. The first screen never told of it.

## What caused it

An order's screen marked its ending as read whenever it was drawn, and a hidden screen is drawn too.

## How it was fixed

Nothing is marked as read while the page is hidden. Nor does an answer that comes then count as the region's present word.

## What it cost

Nothing.
