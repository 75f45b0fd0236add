# A redirect sent cargo by relays too

- Kind: load
- State: fixed
- Test: `links.TestBeingSentToTheLeaderIsNoReasonToUseARelay`

## How it showed

A model profiled a simulation of 200 regions whose links were all open, and found a fifth of its time in choosing relays.

## What caused it

A first call that a follower sent on to its leader counted as a failure. So the direct way seemed closed until the second call was answered, and the cargo went to two relays as well, with whole statements.

## How it was fixed

A redirect leaves the route as it was.

## What it cost

Nothing. A second redirect in a row still counts as a failure.
