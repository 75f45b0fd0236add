# A till said "Live" for four seconds

- Kind: wrong answer
- State: fixed
- Test: `web.TestLiveLapsesWithinThreeSeconds`, `api.TestStandbysBeatAsScreensDoForAWhileAfterANodeHasGone`

## How it showed

A tester, which was a model, paused all five nodes. The till said "Live" for 3.9 s, against the promised three.

## What caused it

Quiet feeds were made to beat every two seconds, to save a node's work, and the page's patience grew with that.

## How it was fixed

"Live" lapses after 2.9 s. A quicker heartbeat would have cost every node for ever, so it stays at two seconds.
Instead, when a node goes, the others' standbys all beat within half a second, and not one. A busy node knows of the loss in 150 ms, so a till that last heard its own node two seconds earlier hears a standby at 2.65 s.

The test reads the page's constant, since a browser's timers cannot show 0.9 s steadily.

## What it cost

Next to no more writes. A wallet has no standbys, and a quiet region takes seconds to miss a node. Those screens now say "Reconnecting" for about 0.6 s before they leave a silent node, as does any whose heartbeat comes 0.9 s late.
