# A load from a follower left relayed cargo behind

- Kind: crash or hang
- State: fixed
- Test: `client.TestALoadHasWhatOnlyTheLeaderHolds`, `drill.TestThreeRegionsSettleByLossyWindowsAndOneBoat`

## How it showed

The drill of lossy windows and one boat had not settled after ten minutes. The second region's 55 exports and 2 control records for the third had reached
the harbour's leader in the first minute, and were still in its hold. The boat's drive had only notices. No money was lost.
Four more runs all stood in the same place after four minutes. With the fix, six of six settled, in 107 to 173 s on a crowded machine.

## What caused it

Only a region's leader holds what it relays. `courier load` knew that, but the Go client's `Manifest` and `LoadCargo` asked any node, so the drills found the leader by luck, on some voyage.
Then `client: send cargo to a follower, since imports go at the pace of the busiest node` changed a function that loads share with unloads, and loads avoided the leader.

We also suspected the intake's new weights and a stall of the links. Neither had a part in it.

## How it was fixed

The command's search for the leader moved into the client, so every program gets it. Only an unload prefers a follower.

## What it cost

Each of the two calls first asks every node for its status. With the leader out of reach, it waits five seconds, and then gives only the region's own cargo.
The drills' loads now fall on the leader, as an operator's always did. No format changed.
