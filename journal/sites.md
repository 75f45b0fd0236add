# Three buildings

## The problem

Five nodes in one building burn together, and nothing told an operator to spread them. Spread two, two and one, every commit crosses town. The question was what that costs, and whether the failure detector takes it for a fault.

## What was chosen

A site is a setting of the node, which it puts on its card and in its status. It is not in the charter: nothing that the ledger decides depends on it, and moving a machine should need no trustees.
A weak placement is a warning, since some islands have only one building with power. Elections do not prefer any site.

## What it costs

`drill steady --scale 0.1 --for 20s`, with `--sites --rtt R --loss L`: 400 payments a second by the Go client, on a quiet 32-core machine. Real packets between the buildings are delayed and dropped.
The four cases ran in turn, three times, at the commit "drill: burn a region and recover it, and place nodes in sites".

| Round trip, and loss each way | Median, ms | p99, ms | Elections |
|---|---|---|---|
| One building | 2.8, 3.1, 3.5 | 4.9, 5.4, 10.0 | 0, 0, 0 |
| 5 ms, 0.5% | 14, 14, 17 | 24, 24, 28 | 2, 0, 0 |
| 20 ms, none | 44, 42, 44 | 70, 69, 70 | 2, 0, 0 |
| 20 ms, 1% | 42, 42, 51 | 91, 88, 94 | 0, 0, 0 |

So a payment costs about two round trips between the buildings. The loss of 1% adds about one more to the p99. Nobody went unanswered.

## The elections

The first guess was the gauge that makes a slow leader hand over. That was wrong. Those runs' logs were not kept, but in four more, each handover that was read came as a follower restarted, which `steady` has one do twice.
[It claimed no handicap for its first moments.](bugs/a-restarted-node-took-the-lead-in-a-split.md)

After that fix, twelve runs at `--scale 0.03` with 5 to 20 ms and up to 1% loss had no handover. They shared their cores with much other work, and one had an election. In that one all four followers doubted the leader,
its neighbour in the same building among them, so the links were not the cause. The quiet runs were not repeated.

Phones and the flood were not measured across sites.
