# The whole network, from phones

## The questions

These were written before any run. One machine cannot answer them: it holds 200 nodes only at a few hundred phones a second, has no room for five old ledgers, and is full with a thousand idle nodes.

1. Do 40 regions on 200 nodes take 60,000 payments a second from phones, through a split, failed leaders, boats and windows, with every region's worst ten seconds under 300 ms and the supply exact? The largest region may have four cores a node.
2. Does one region of 100 million payments keep the main job's promise on five separate machines, in the flood with phones, while two nodes lose power?
3. Do 200 regions on thin, lossy links credit a payee within 10 s at p99, and sum to the supply, with their data on disks?
