# A successor in an added region kept other books, and paid from an empty treasury

- Kind: wrong answer
- State: fixed
- Test: `node.TestASuccessorInAnAddedRegionKeepsItsBooksThoughGivenTheOtherBranch`

## How it showed

After a fork of the charter was mended, a new node of an added region was given the other branch's file. It voted, and acknowledged a payment that the other four refused.

## What caused it

Each node built the region's first state from its own home's amendments, and replayed the log on that. Two branches with one hash can add the region at different points.

## How it was fixed

A region that is founded after any amendment begins its log as a restored one does, beyond its first state. The founders' lineage covers that state, and a later node is sent a copy of the ledger.

## What it cost

A node that joins such a region always needs a copy, even in its first days.
