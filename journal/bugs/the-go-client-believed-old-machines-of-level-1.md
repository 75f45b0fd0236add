# The Go client believed old machines of level 1

- Kind: wrong answer
- State: fixed
- Test: `client.TestANodeThatNamesNoGenerationIsNotTakenForARestoredRegion`

## How it showed

A model acting as a tester restored a region, and then started its old machines on the program of level 1. `balance` showed a forgotten payment with no warning, though its charter had the restore.

## What caused it

The client left the check to the node, by a header which that program ignores.

## How it was fixed

If an answer names no generation, the client reads that node's status and charter. It does not believe one that lacks the restore, and hands it the amendments, which fence it. It remembers the lineage of one that was open for payments, and believes no node of level 1 once the network has switched.

Refusing every such answer would have shut out a region that was restored at level 1, and has yet to upgrade.

## What it cost

Two more reads for each node of level 1 in a restored region. Before the switch, a later process cannot tell old machines that are already fenced from a restored region that is: that program says the same of both. It shows their balance as fenced, and they take no payment.
