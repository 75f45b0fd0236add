# A cap that was set during an unload let held exports pass their cancels

- Kind: wrong answer
- State: fixed
- Test: `ingress.TestAHeldExportDoesNotPassItsCancelWhenACapIsRaisedDuringTheDelivery`

## How it showed

It was left over from [an earlier fix](held-exports-passed-cancels-on-the-same-drive.md). A developer's test set a cap between a statement and the cancel that it counted, and the export was paid.

## What caused it

The order let in the first 4,096 exports by itself. Only the leader's later steps waited for control.

## How it was fixed

From level 3 the order lets nothing in.

## What it cost

A rule of level 3. The first credits follow the order's receipt by up to a quarter of a second, where they came with it.
