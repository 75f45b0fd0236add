# Batches stuck to a node that was catching up

- Kind: crash or hang
- State: fixed
- Test: `client.TestBatchesLeaveANodeThatTurnsThemAllAway`

## How it showed
With one node catching up, a long run of wages went to it again and again, while four sound nodes stood idle.

## What caused it
It answered each batch at once and with status 200, so the Go client took it for the quickest.

## How it was fixed
A batch in which every verdict is `unavailable` counts as a failure of that node, which is avoided until it says that it is ready.

## What it cost
Nothing.
