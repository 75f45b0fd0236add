# A cancel that awaits a volume is known to one node only

- Kind: wrong answer
- State: fixed
- Test: `node.TestACancelThatWasLeftOutWinsThoughTheNodesRestart`

## How it showed

It is what is left of [a cancel that was dropped](a-cancel-that-awaited-a-volume-was-dropped.md). A developer had the cancel arrive while its export's volume was out of reach, restarted the nodes, lifted the cap, and brought the volume back. The export was credited.

## What caused it

The request is in no replicated state. Only the node that met it keeps it, in memory. A leader that has not met it lets the export in as soon as it has both the volume and room under the cap.

## What was tried

The node now keeps the request and answers it ahead of its own `Release`, links offer it again, and `unload` says to unload again. That was built, and cures the tester's case by link and by drive. It fails the test above, where no node remembers the request.
To fail the whole slice, as before, stopped all trade, and still lost a drive's cancel.

## How it was fixed

From level 2, a node that must leave a request out first proposes its slice to be noted. The ledger verifies the slice, and keeps a row for each request whose export waits.
It answers those just before it next judges that export, when the volume is at hand anyway. To refuse the export at once was rejected: the request's root cannot be compared without the volume.

## What it cost

One table, one kind of proposal, and one more read for each waiting run that is judged again. A region at level 1 keeps the bug until it activates level 2.
