# A hoarder of connections had other hosts' hedges reset

- Kind: security
- State: fixed
- Test: `httpd.TestAHoarderWhoDialsAgainLosesAConnectionAndNotAnothersHedge`, `httpd.TestAHeldDialGivesWayBeforeAnyConnection`

## How it showed

A model acting as a tester kept a node at its limit on connections from one address, with half a hello on each. Six in ten of other hosts'
spare dials were reset: hedges, and all that ask for a node by its own name. First dials were served. No release had this.

## What caused it

A full node gave up any spare dial before it asked which host held most. Dials are greeted only after their beat, so the hoarder's next connection reset one that had waited for no time.

## How it was fixed

Only a held dial goes first, which has waited a second. New ones stay until dials have an eighth of the room, as in the door's model.

## What it cost

A full node may close a connection of the host that holds most, to keep a hedge that proves needless.
