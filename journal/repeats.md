# Repeats on a full network

On 100 Mbit/s, half filled by payments, [one stall of a second took twenty to work off](arrears.md#what-is-left).

The client repeats an order elsewhere when its node has answered nobody for 150 ms. We had thought that [load alone could not set that off](api.md#when-to-try-another-node).
But on a full wire answers come in bursts, and the nodes fall quiet by turns. Each time, all that one owes is sent to another, and
every copy goes through the log. In the runs below that never recovered, there was about one repeat for every two payments. The nodes' own resending was left alone:
a leader drops a batch that it already has, and with no repeats from the client the region recovered.

## Making it happen

Five nodes ran in network namespaces on one machine, each with `tc qdisc add dev … root tbf rate 100mbit burst 64k limit 200000` on both ends of
its cable. `drill steady --network … --scale 0.1 --for 20s` offered the load, and in the sixth second every cap fell to 1 Mbit/s for one second.
With a queue six times as deep the region recovered by itself from five stalls of various kinds, so lost packets are probably part of it. The machine was busy with other work throughout.
The checker passed every run.

## Three cures

All are in db64d95. A *slow second* has a p99 over 300 ms; 15 means that the run ended before the region recovered.

| At 7,500 payments a second | Slow seconds | Repeats | `market`, deaf leader: all answered in |
|---|---|---|---|
| As it was | 15, 4, 15, 15, 15 | 6,000 to 70,000 | 1.2, 0.95 s |
| Patience: a node is quiet only after twice its longest recent silence | 15, 3, 10, 4 | 4,000 to 51,000 | 1.1 s |
| A bucket of 4,096 repeats, to which each answer adds a tenth of one | 5, 6, 4, 7 | 6,000 to 8,500 | **4.0 s** |
| At most 256 unanswered repeats with a node | 4, 5, 5, 4 | 3,700 to 7,600 | 1.1, 0.99 s |
| **At most 64** | 4, 3, 3, 4 | 560 to 3,500 | 0.98, 0.92 s |

Earlier trials, short of processor, ranked them less clearly: a two-second stall at 7,000 gave 15 and 14 slow seconds as it was, 13 and 5 with
the limit of 64, and 7 and 6 with no repeats before three seconds.

The bucket is what gRPC does, and was our first guess. It cannot tell a slow region from one bad node that holds thousands of orders, all of which
must be repeated. We take the 4.0 s for a bucket that ran dry. Patience is learned only after the harm is done.

A limit on *unanswered* repeats needs no such judgement (cfe9ba0). If the other nodes are well, each place is free again in milliseconds. If they take
a second, repeats are a trickle. A lone member never meets it. A call that finds no place keeps waiting on its first node, and after three seconds
is repeated regardless, so the limit gives nothing up. A second reader saw that one repeated batch took all of a node's places from lone payments; they are now counted apart.

## Before and after

| | Before | After |
|---|---|---|
| The stall at 6,000 a second: slow seconds | 15, 15, 15 | 2, 2, 2 |
| Its p99, ms | 3,898, 3,730, 4,645 | 1,132, 1,353, 1,286 |
| A stall of three seconds: slow seconds | 15, 15 | 9, 8 |
| `market`: gap when the leader is killed, ms | 176, 167, 175 | 152, 198, 142 |
| Paused | 445, 485, 434 | 439, 424, 430 |
| Deaf | 558, 396, 472 | 558, 632, 417 |
| Slowest burst, s | 1.0, 0.86, 0.93 | 1.0, 1.1, 0.88 |
| `flood --failover`: p99, ms | 121 | 55 |
| `flood --slow 2`: worst window p99, ms | 23 | 25 |
| `overload --rate 40000`: goodput a second | 65,438, 54,297 | 58,207, 56,425 |
| Its recovery, s | 0.3, 0.7 | 0.4, 0.6 |

The last four rows are one or two runs on a busy machine, and we claim neither the gain nor the loss: `overload` first sends each payment on a plain connection, not through this client.

## What is left

- The limit is each client's own. Thousands of separate phones could still repeat all at once; that was not tried.
- Repeats after three seconds are not limited, lest dead connections hold every place. After the three-second stall the drill, which lets only 20,000 calls wait,
  left 1,735 and 4,751 payments unsent; before, 2,144 and 2,523.
- It was not measured again on separate machines.
