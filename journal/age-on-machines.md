# Old regions and long splits, on separate machines

## The questions

These were written before any run. One machine's disk holds neither five old ledgers nor five that have taken in ninety days.

1. After a split of ninety days, is the wait still under 300 ms, and the drain within 4.5 times that of 21 days on the same machines?
2. After 50 million payments or more, on cold caches, what is slower than in a new region on the same machines?
3. Does that old region answer everybody with two nodes down? With two cores a node, and with four?
4. How long does a blackout cost after 100 million payments, on disks of 100 MiB/s and 4,000 operations?

These were written after the first runs, and before the rest. One machine is full with a thousand idle nodes.

5. Do 200 regions credit within 10 s at p99, now that a new leader reopens its links at once?
6. Does one region's share of the network, 4,000 phones a second, run on time? Only if so: do 40 regions take 60,000, with none over 4,000?
