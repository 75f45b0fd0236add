# The whole network, from phones

## The questions

These were written before any run. One machine cannot answer them: it holds 200 nodes only at a few hundred phones a second, has no room for five old ledgers, and is full with a thousand idle nodes.

1. Do 40 regions on 200 nodes take 60,000 payments a second from phones, through a split, failed leaders, boats and windows, with every region's worst ten seconds under 300 ms and the supply exact? The largest region may have four cores a node.
2. Does one region of 100 million payments keep the main job's promise on five separate machines, in the flood with phones, while two nodes lose power?
3. Do 200 regions on thin, lossy links credit a payee within 10 s at p99, and sum to the supply, with their data on disks?

After the first runs, and before the second, each had a narrower question left.

1. With the load on time and the largest region's packets within what these machines carry, which takes half the rate, is every region under 300 ms?
2. Does the old region hold when its nodes have their two cores to themselves?
3. What are the credits when the capital's host is quiet, and thin terminals use `relay_through`?
