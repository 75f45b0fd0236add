# An export that a cap holds can pass its cancel

- Kind: wrong answer
- State: open
- Test: `ingress.TestAHeldExportWaitsForItsCancelAtLevel2`, `ingress.TestAHeldExportWaitsForItsCancelThoughTheStatementIsLost`

## How it showed

It is what is left of [a find by a model acting as a tester](held-exports-passed-cancels-on-the-same-drive.md). One delivery brings room under the cap, and then the cancel of an export that waits there. The export is paid.

## What caused it

The leader waits only for control that it knows of, from a statement or from a gap. Below level 3 a release cannot name its sources, so it waits for none.

## What was tried

[Four options](../relay-rules.md#exports-that-a-cap-holds) were weighed. The one that was built cures it at level 3, if the statement arrives. Nothing was built for the rest.

## Known issue

It is in [the limits](../../docs/limits.md#known-issues). The payer is told the outcome, and the books stay right.
