# Dead nodes

With two of five nodes silent, the worst ten seconds had a p99 of 1,072 ms at only 200 phones a second, and 2,021 ms for tills. An election takes about 70 ms. All the rest was the pages' own timers.

## Phones

Two phones in five dial a dead node first. The front door is anonymous, so the first hedge may go to the same node, and the second to the other dead one. One phone in 25 needs a third,
which is more than the p99 excuses. So the third hedge must leave by about 200 ms. A scan hedges at 120, 160 and 200 ms, and a tap, which knows its node, at 160 and 200.

Each step is at least one and a half times the waits that the device remembers. The drill's phones used to remember none, though a phone with a warm cache has made earlier visits.

## Tills

A till cannot hedge, since it asks for nothing. It now keeps feeds at three nodes, of which one must be alive.

## A stall

A browser goes on with a dial that its page has given up. A node's queue holds 4,096, and the rest come back as repeated SYNs, which look new.
So each phone that waited left six handshakes behind it. It now leaves four, and one more for each three seconds after the first five.
