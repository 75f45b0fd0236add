# Tests took an election for a fault of the node's

- Kind: weak check
- State: fixed
- Test: `courier.TestAnUnloadThatFindsNoLeaderSaysSoAndCreditsOnceWhenSentAgain`, `courier.TestBadCargoIsCountedAndTheGoodBehindItIsTaken`

## How it showed

In a full run on a starved machine, the second of those tests unloaded its cargo and was told "the outcome is unknown". Evenly starved, with twelve copies on a share
of one core, it never said so. It came back when a quarter of the process's threads were stopped at random, for up to three seconds at a time: a loop of unloads got it after 1.8 s,
from a node that was waiting "for an election to finish".

## What caused it

A node that has had no leader for a second gives up on its proposals, since the caller does better at another. `Unload` then says to send the same again, and
the client does. The node was right. The test called once, and a starved region holds elections at any moment. Some twenty others in `courier`, `drive` and `node` did likewise,
with an import, a notice, an order, a checkpoint or a backup.

## How it was fixed

They call through `nodetest.Patient`. It repeats a call that was put off if the node was unready, was behind or changed its term meanwhile. It also repeats one that was called busy only after
a second's wait. Any other answer stands, so a needless "busy" or "unknown" from a settled node still fails the test, and every count is still exact.
The first test takes the leader away, and pins both the answer and the one credit that follows.

## What it cost

Nothing.
