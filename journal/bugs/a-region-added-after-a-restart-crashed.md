# A region that was added after a restart crashed on all its nodes

- Kind: crash or hang
- State: fixed
- Test: `node.TestARegionThatIsAddedAfterARestartStarts`

## How it showed

A model acting as a tester found it, in three runs of four, and in 5bbbacc2 too. The nodes stopped with "a stream begins before any entropy", and again at each start.

## What caused it

Another region's restart leaves work for the leader, whose step can begin a stream. Only orders, slices and notices brought the entropy that this needs.

## How it was fixed

That step brings it too. A region whose log already holds such a step is not mended: it never took an order, and must be founded again.

## What it cost

Nothing.
