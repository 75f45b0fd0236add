# The log was trimmed past a copy in progress

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestALongCopyOutlastsTwoChangesOfLeaderUnderLoad`, `consensus.TestALongCopyOutlastsARestartOfEveryOtherNode`

## How it showed

A copy that took minutes arrived too old for the new leader's log, and the node began again.

## What caused it

Only the leader kept its log for a peer that was behind. After that was mended, a node that restarted still trimmed its log in the second before it heard from that peer.

## How it was fixed

Every node keeps its log for such a peer, and trims nothing after a start until each member has had time to report. A copy that is too old all the same fetches only what has changed.

## What it cost

Up to eight times the usual log on every node while a copy lasts.
