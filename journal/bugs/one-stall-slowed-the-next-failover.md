# One stall slowed the next failover

- Kind: load
- State: fixed
- Test: `consensus.TestOneStallOfAllTheNodesDoesNotSlowTheNextFailover`

## How it showed

A model acting as a tester stopped all five nodes once, let them pay for two seconds, and then stopped the leader. Payments resumed after 2.2 to 2.6 s, and not 0.25. No release had this.

## What caused it

The stretch that [starved regions](../starved-regions.md) need rose with the one long delay, and only halved every five seconds.

## How it was fixed

It ends once a majority have been quick for half a second.

## What it cost

A region that is starved only by fits loses its stretch between them, and may hold more elections.
