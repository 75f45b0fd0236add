# Tests assumed that a leader was known, and that a batch had been paid

- Kind: weak check
- State: fixed
- Test: `node.TestThreeStoresThatAreCorruptAtARestartAreMendedFromTheOthers`, `node.TestRotOnThreeNodesIsMendedOneAtATimeBesideAnEmptiedOne`

## How it showed

The tests of `client`, `api`, `courier`, `drive` and `node` were run with a quarter of their threads stopped at random. These two failed. The first found 220 in an account
that should have held 200, on all five nodes and before any damage was done. The second found "no table holds the old row".

## What caused it

The first paid in batches of twenty and never read the answers, so a batch that an election turned away looked like lost payments, and lost payments would have looked like that.

The second has two possible causes, and its output does not say which struck. It asked a node for the leader, and would have looked for the tables of node 0 if there was none.
And it listed the tables before it read them, so a compaction could have moved the row. Four other tests asked for the leader in the same way.

## How it was fixed

`Region.DoAll` demands that each order of a batch is carried out, and `Region.Leader` waits for a leader. The tables are listed again until the row is found.

## What it cost

Nothing.
