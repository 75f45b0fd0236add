# One handshake

[The door](needed-hedges.md) left two faults. With two nodes down a short queue doubled its own work, and a crush outlasted itself.

## Two nodes down

A first dial that has waited 50 ms gives way to its hedge.

## A crush

A wallet stands back after two resets.

## Each kind of failure

The question for one machine of 32 cores: at full size, does the worst window stay under 300 ms whichever way a leader fails in the flood, and if not, in which seconds?
