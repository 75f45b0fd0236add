# An excuse never reached a voter that was being replaced

- Kind: crash or hang
- State: fixed
- Test: `cli.TestScripts`

## How it showed

A tester attacked [an earlier fix](four-nodes-waited-for-a-successors-word-on-a-volume.md). A volume was lost, node 5 was dead, and node 6 was approved in place of node 4, which still ran.
After a blackout `status` asked for `excuse 5`. That exited 1, and the region stayed down. Nothing was lost.

## What caused it

The command told only the nodes that the charter lists. Node 4 still voted, but never had the word, so it waited for node 5's answer about the volume.

## How it was fixed

`excuse 5 --also 4` tells node 4 too, at its last address, as `vouch 4` does. The runbook says so, and so does the hint of an excuse that frees nobody. The script is `excuseleaver.txtar`.

## What it cost

The operator must name the node, and `status` does not list it. It is not told unasked, because a replaced machine may have been stolen, and would be shown the operator's pass.
`Client.Excuse` is as it was: it tells the nodes that its client was made for.
