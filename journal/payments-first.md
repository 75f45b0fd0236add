# Payments go first, outside the flood

Local payments' p99 was 21 ms beside 30 million imports, and 650 to 900 ms in `limbo`, which moves a sixtieth as much.

## Batches

`--series` showed that the bad seconds were those in which the drill made exports or cancels. It sends them 512 to a request and 32
requests at a time, and a node put them in the same queue as a lone payment. Now a heavy request waits for room in a window.

## The ebb

A source settled an outcome of 4,096 exports in one step. Now a destination writes one for every 512.
