# An export that a cap held could pass its cancel

- Kind: wrong answer
- State: fixed
- Test: `ingress.TestAHeldExportWaitsForItsCancelThoughTheStatementIsLost`

## How it showed

It is what was left of [a find by a model acting as a tester](held-exports-passed-cancels-on-the-same-drive.md). One delivery brought room under the cap, and then the cancel of an export that waited there. The export was paid.

## What caused it

The leader waited only for control that it knew of from a statement or from a gap, and the statement was lost. [Four options](../relay-rules.md#exports-that-a-cap-holds) had been weighed, and all overlooked the slice's own checkpoint.

## How it was fixed

The slice that brings the room comes under a checkpoint, which counts all the control that was signed with it. The leader now waits for that too. No rule of the ledger changed.

## What it cost

Held exports wait up to 30 seconds in more cases, when a delivery is cut short. Below level 3 a release still waits for nothing, so the test of level 2 went with this release's support of that level.
