# A node that had been suspended answered scans as if it were current

- Kind: wrong answer
- State: fixed
- Test: `node.TestANodeThatWasSuspendedDoesNotTakeItselfToBeCurrent`

## How it showed

By reading. A scan may be a second old. For up to a second after its machine woke, a node could answer one from books that were as old as its sleep:
a closed account as open, or a name to a revoked key. No real machine was put to sleep.

## What caused it

The node measured that second with Go's monotonic clock, which stops while the machine sleeps. Consensus had [left that clock](suspended-machines-spent-after-a-restore.md) for the same reason.

## How it was fixed

It uses consensus's clock.

## What it cost

Nothing that was measured. That clock makes at most one system call a second.
