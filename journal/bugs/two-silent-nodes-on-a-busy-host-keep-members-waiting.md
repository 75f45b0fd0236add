# Two silent nodes on a busy host keep members waiting

- Kind: load
- State: open
- Test: `door.TestMembersDoNotNoticeTwoSilentNodesOnABusyHost`

## How it showed

It is what is left of [two silent nodes](two-silent-nodes-leave-no-slack.md). At 4,000 phones a second on nodes of two cores, the worst ten seconds after two nodes fail have a p99 of about 300 ms on a quiet host, and of about 10 s on a disturbed one.
[Performance](../../docs/performance.md) has the release's runs. The test is of the door's model, which shows the miss but not its size.

The slow seconds at the two nodes' return were [another bug](two-booting-nodes-were-taken-for-a-crush.md).

With a fifth of each node's time withheld, a model's trial at full size left 6,344 members unanswered.

## What caused it

Two fifths of the members who have scanned need a second handshake to pay, so for four seconds the three nodes need nearly all of their six cores. Any deficit becomes a queue, and a phone that is then refused stands back for six seconds.

Traces of single phones show two more things. The late line starves, since fresh handshakes use up its share, which is counted in wall time: 1,290 needed dials sat for 20 s at nodes with time to spare.
And the jam feeds itself. Once the queue passes 80 ms every phone hedges, so dials rise from 6,500 a second to over 20,000, and the same cores serve about 3,300 phones and not 4,000.

## What was tried

[One handshake for each phone](../one-handshake.md) moved the edge. [Quicker hedges, and a pace set by idle time](../idle-time.md), did not.

Imports go on at their trickle meanwhile, which by their usual cost is about half of one of those six cores. A draft held them to two entries a second for ten seconds.
It failed `consensus.TestNoPressureHoldsBulkBelowEightEntriesASecondHoweverLongItLasts`, so it was dropped before any run on real nodes.

[Three other orders of service](../coming-and-going.md) failed too: the three nodes need 4.0 to 4.4 cores before any hedging, and get about 4.4. A wallet that dials no more while it waits left nobody unanswered in the model at 5,100 a second, but the wait stayed near 19 s.

[A pace by idle time, overdue dials first and fewer hedges](../door-and-wallet.md) then left nobody unanswered in a drill, whose worst window was 746 ms, or 489 with three cores a node.
On separate machines with slower cores, [an old region still left 27,050 unanswered](../age-on-machines.md#an-old-region-with-two-down), with a starved load.

## Known issue

No payment is lost or made twice. Give a region that busy more than two cores a node.
