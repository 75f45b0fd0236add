# A till says "Live" for four seconds

- Kind: wrong answer
- State: open
- Test: `web.TestLiveLapsesWithinThreeSeconds`

## How it showed

A tester, which was a model, paused all five nodes. The till said "Live" for 3.9 s, against the promised three.

## What caused it

Quiet feeds were made to beat every two seconds, to save a node's work, and the page's patience grew with that.

## What was tried

Nothing yet. With three seconds and the same heartbeat, a till would say "Reconnecting" whenever it leaves a silent node. A quicker heartbeat costs every node, so the two must be weighed together.

## Known issue

The test reads the page's constant, since a browser's timers cannot show 0.9 s steadily.
