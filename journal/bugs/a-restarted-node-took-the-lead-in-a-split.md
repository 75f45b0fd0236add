# A restarted node took the lead in a split

- Kind: load
- State: fixed
- Test: `node.TestANodeStartsWithItsHandicap`

## How it showed

`drill steady --sites` had needless elections in two runs of nine. The nodes' logs showed a handover just after the drill had restarted a follower.

## What caused it

With no link up, every node has the handicap of being unlinked. A node first reported its own a quarter of a second after it started, and until then had none, so the leader made way for it.

## How it was fixed

A node reports its handicap as it opens.

## What it cost

Nothing.
