# The simulation's operator vouched too freely

- Kind: weak check
- State: fixed
- Test: `sim.TestEveryPromiseHoldsOnFixedAndFreshSeeds`

## How it showed

By reading. A region that was promised to recover unaided could stall, be vouched for, and pass.

## What caused it

The operator vouched for any sound disk whose node asked, whenever two nodes had lost data, and for both returning nodes at every change of shifts.

## How it was fixed

The operator first excuses a dead node, if a status asks for that. A vouch comes only when two nodes are dead or know that they have lost data, or at a change of shifts,
and never for a node with a sound mark. A true vouch that is declined fails the run. Two disks may now be silently old at once, and the region must then recover with no vouch.

## What it cost

Nothing.
