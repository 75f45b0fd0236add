# A node that was out of touch loosened its budgets

- Kind: load
- State: fixed
- Test: `node.TestBudgetsStayTightWhileANodeIsOutOfTouch`

## How it showed

A model acting as a developer found it by reading, while asking why a budget had seemed to refill in a starved test. It was shown on nodes in one process.
With the disks low and an employer over budget, three nodes were stopped. Two seconds later the others held him to be well within it.

## What caused it

With no quorum in touch, consensus reports ample room, so that no alarm blames the disks. Budgets took that reading too, and grew 64 times.
Orders that wait for a quorum are judged the moment that it is back, up to 100 ms before the room is read again. So an outage could let a heavy writer's waiting orders in.

## How it was fixed

The status says whether the room is known, and budgets keep the last reading that was. The refusal of all new orders on full disks still lapses meanwhile, and a restart still begins with ample room.

## What it cost

A node that hears only its leader keeps tight budgets after room has been made, until it hears a quorum again.
