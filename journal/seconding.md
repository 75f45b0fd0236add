# Every answer is seconded

## The problem

[A node that disagrees stops](agreement.md), but only once it knows. Until then it gave wrong receipts, reads and feeds. Only refusals waited for a second node, by asking every peer each 2 ms.

## How a second is had

| Option | Verdict |
|---|---|
| Hold all answers as refusals were held | Up to 10,000 calls a second in a region, for ever. Not built |
| Digests in Raft's messages | A follower applies an entry after its last message about it, so it takes another message anyway. Older releases would refuse it |
| Every node tells every other after each run | Twenty messages for each run, whether or not anyone waits. Older releases would send none |
| **A long poll: "reply once you have applied this"** | One call serves all the answers that wait, and an idle node makes none. Every release understands it, since signing uses it |

A node asks the peer that last seconded it, and the others only after 5 ms. A peer has one poll at a time, and at most one for each run. A poll carries the caller's digests, so it often seconds the callee too.
When nodes are slow, runs are longer and polls are fewer.

## The critique

A model acting as a tester attacked the design before it was built.

| Its point | What was done |
|---|---|
| Two upgraded nodes that have heard only each other know of no other build | One peer will do only if a majority has reported this build. Otherwise it takes a majority |
| A peer that has stopped still seconds | A report says whether its sender is independent: not stopped, and aware of no difference |
| A copy seconds its donor | A copy is not independent until a majority has agreed with it. A restart forgets that, but a third node must then report before the two count |
| Three can commit while only two apply | A node that is fetching a copy still reports its build, so the two second each other. A dead node of an old build does not prevent that. Among three of mixed builds, all three must apply |
| Do not take money and then say "unknown" | A node that has sought a second for two seconds says "busy" before it proposes, and "unavailable" before it reads. It finds that out by itself, four times a second |
| Beside level 1, a common digest is chance | Not changed. Such a peer gives its last 256 digests, and is asked again after each run. Under load it was not measured |
| "Busy" is the wrong word for a held receipt, and errors need holding | An order's answer becomes "unknown". A read's, or its error, becomes "unavailable" |
| Hold after the read, outside every lock | The API holds once for each request, after it has left its core and its limiter. `status` and `recopy` are not held. A request during which the ledger was replaced is not seconded |
| Scans, feeds and heartbeats go round `Node.Read` | Scans and each piece of a feed are held. Heartbeats rest on the node's freshness, which now needs a second |
| A receipt's destination is looked up after the hold | Left. It reads only what was fixed at or before the seconded entry. The cache of passes holds nothing of the ledger |
| One failed call costs a second | The other peers are asked after 5 ms |
| A stopped store's digest is zero | Zero is neither kept nor compared |

It missed one thing. A node that is being replaced is no member, but may be one of the only three that vote. So voters second too.

## Older releases

They answer without a second, and nothing here can change that. One of level 2 stops itself within a second. One of level 1 never does, and a sound one of level 1 that led would go on serving it.
Shunning both had been rejected, since it leaves no spare. We then tried shunning the sound one only while the odd one and three newer ones had all been heard within a second.
That was undone, and the bug is open. `TestAnOperatorCanOverruleThreeUpgradedNodesInFavourOfThePreviousRelease` failed now and then.
It seems that a second odd node was shunned as sound before it had been compared, applied nothing more, and so was never named to the operator.

## The cost

`go test ./internal/node -bench Answers` ran a region in one process on three cores, alternately with the hold and without. Each member reads and then pays, with no TLS or HTTP.
The figures are microseconds for each such pair, as medians of three runs of a second. The machine's load average was between 19 and 80, and one run took twice its median.

| Nodes up | Members | Elapsed, without | With | Processor, without | With |
|---|---|---|---|---|---|
| 5 | 1 | 1,737 | 1,950 | 2,649 | 3,187 |
| 5 | 64 | 153 | 171 | 313 | 392 |
| 5 | 512 | 64 | 83 | 159 | 195 |
| 3 | 1 | 1,594 | 2,478 | 2,225 | 3,345 |
| 3 | 64 | 120 | 154 | 244 | 290 |
| 3 | 512 | 43 | 53 | 116 | 131 |

So a lone payment takes 0.2 to 0.9 ms more. Under load the region's processors spend 15 to 80 µs more on each pair, which is 13 to 25% here, and less as the load rises.
No drill was run for this, and the published figures are from before it.
