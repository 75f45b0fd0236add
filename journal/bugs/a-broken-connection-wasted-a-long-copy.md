# A broken connection wasted a long copy

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestALongCopyOutlastsItsNodesConnectionsBreakingForAMoment`

## How it showed

A node's connections broke for three seconds, nine minutes into a copy of the ledger. The copy arrived too old, and the node began again.

## What caused it

A broken connection made its peers take it for long absent, so each trimmed its log at the next write.

## How it was fixed

They keep the log for such a node until it has been silent for ten seconds, whatever its connections do.

## What it cost

Nothing.
