# A node that was killed for a moment needed a whole copy, and had no room for one

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestANodeThatIsKilledForAMomentNeedsNoSnapshot`

## How it showed

In the outside check's `region-budget`, seed 2806357994, the leader was killed with 21 MiB free and started again 0.8 s later. It then waited "for room on its disk" until the run was abandoned.

That seed passed three more times, since imports must be flowing at the moment of the kill. A variant that kills the leader after 280,000 exports, sends 10,000 more and then starts it again failed both times that it was run.

## What caused it

The log is meant to be kept for a node until it has been silent for ten seconds. But a killed node's connections break, and its peers took it for long absent at once.
[An earlier fix](a-broken-connection-wasted-a-long-copy.md) had mended that only for a node that was already copying.

The scenario keeps 512 KiB of log, which the imports passed in under a second. So the node needed a copy of the ledger, which filled what was left of its disk.

## How it was fixed

The log is kept for ten seconds for every node, whatever its connections do. `consensus.TestTheLogIsNotKeptForANodeThatStaysDead` holds the other side. The variant then passed three times of three.

A node that is away for longer than the log reaches still needs room for a second copy of the hot state, and waits for it. Two ways round that were not built:

| Option | Why not |
|---|---|
| Delete the old ledger to make room | The copy is checked against it, and it may be the only evidence of what its region forgot |
| Count a disk as full while it has no room for a copy | It overrides the floor that the operator set, and stops a region for the sake of a node that may never need the room |

## What it cost

For ten seconds after a node dies, the logs may grow past `log_kib`, to at most eight times that. They already did for a node that fell silent.
