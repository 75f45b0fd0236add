# A spare dropped the alarms that a boat brought

- Kind: wrong answer
- State: fixed
- Test: `client.TestHealthReportsReachTheOneNodeThatCanOpenThem`, `client.TestHealthReportsThatNoNodeInReachCanOpenAreRefused`

## How it showed

A tester, which was a model, swapped two spares in during a split. Of twelve boats from a region that had not heard of that, five brought no health report, and `unload` exited 0.

## What caused it

Reports are sealed to the nodes that their sender knows. A spare or a successor refused them, and the client took one node's refusal for the region's.

## How it was fixed

After that refusal, the client asks each node in reach. To have the node answer `unavailable` was weighed and not built: a letter that no node can open would then have kept out all the drive's later ones.

## What it cost

A damaged letter is sent to every node, and takes three seconds more if one is dead.
