# A leader that could not be called stopped all credits

- Kind: crash or hang
- State: fixed
- Test: `courier.TestALeaderThatAloneCannotBeCalledGivesWay`

## How it showed

A tester, which was a model, found it. Calls from other regions to one node were dropped, though it could call out. While it led,
no payment reached its region, and both ends called themselves healthy.

## What caused it

Cargo comes only by a call to the leader. A leader counted as linked if its own calls were answered.

## How it was fixed

A leader that has had no call for five seconds asks its followers how often they have been called. If that grows, and ten seconds
later it has still had no call though its own are answered, it takes a handicap for five minutes, and consensus moves the lead. A
plain handover was built first, but two such nodes could have passed the lead between them.

The first try waited for two such calls. Behind a router that accepts a call and then passes nothing, each costs the caller its
whole patience, and the tester's payment had not come in 60 s. Waiting for one was still too slow, since the caller
first tried the leader again for 30 s. So a caller whose call times out now asks a follower once, unless the link is thin.

Two other designs were dropped unbuilt. Marking every uncalled leader as unlinked would move the lead whenever no peer had
anything to send. Having the followers tell the leader needs the very port that may be shut.

## What it cost

Four handshakes on the local network every five seconds, while a linked leader has no new call. A new kind of call between
siblings, which nodes of 0.4.0 hang up on. One more handshake after a call that times out.
