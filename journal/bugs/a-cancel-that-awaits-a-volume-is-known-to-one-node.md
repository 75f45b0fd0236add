# A cancel that awaits a volume is known to one node only

- Kind: wrong answer
- State: open
- Test: `node.TestACancelThatWasLeftOutWinsThoughTheNodesRestart`

## How it showed

It is what is left of [a cancel that was dropped](a-cancel-that-awaited-a-volume-was-dropped.md). A developer had the cancel arrive while its export's volume was out of reach, restarted the nodes, lifted the cap, and brought the volume back. The export was credited.

## What caused it

The request is in no replicated state. Only the node that met it keeps it, in memory. A leader that has not met it lets the export in as soon as it has both the volume and room under the cap.

## What was tried

The node now keeps the request and answers it ahead of its own `Release`, links offer it again, and `unload` says to unload again. That was built, and cures the tester's case by link and by drive. It fails the test above, where no node remembers the request.
To fail the whole slice, as before, stopped all trade, and still lost a drive's cancel. A full cure has the ledger record a request that it cannot answer yet. That is a new format, and was not built.

## Known issue

A cancel whose payment waits under a cap, in a volume that no node in reach has, is remembered only by the node that met it, until that restarts, and for at most 16 parcels of a region. If the leader does not know of it when it has both the volume and room under the cap,
the payment is credited, though its cancel came first. No money is made or lost. After `history_needed`, run `backup refill`, and let the cancel come again by link or drive, before raising the cap.
