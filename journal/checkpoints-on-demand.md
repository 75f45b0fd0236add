# When checkpoints are signed

## The problem

Cargo needs a checkpoint that three nodes signed, each for bytes that it has itself applied. The first plan
was to choose sizes in the log: a timer proposes "seal now", every node signs every stream that grew, and
the signatures go through the log too.

## The options, on paper

Only the second was built, so these are estimates from a signature's measured cost (about 20 µs to make, 48 µs to check).

| | Sizes chosen in the log | The asker names the size |
|---|---|---|
| With no link up, and trade going on | 78 streams × 5 signatures a tick, checked by all five: about 20 ms of every node's apply | Nothing |
| Entries in the log | Six a tick | None |
| State to store and snapshot | Signatures collected so far | None |
| Delay before an export can travel | Up to a tick | One round trip inside the region |
| Needs | A majority, at the tick | Three nodes, when cargo is loaded |

The reason for choosing sizes in the log was to make all five sign the same bytes. But every prefix of a
committed stream is true, so it is enough that the asker says which prefix, and that each signer compares
the root with its own. An old disk cannot hurt either: what a node has applied is always a prefix of what
was committed.

Statements are different. They describe a moment and not a prefix, so one entry of the log makes them, and
the signed result goes through the log so that every node can hand it on.

## The price

Two couriers loading a moment apart get different checkpoints, so a destination checks three signatures
for each and not once. That is 150 µs a load.
