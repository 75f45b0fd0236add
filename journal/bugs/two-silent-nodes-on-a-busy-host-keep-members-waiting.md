# Two silent nodes on a busy host keep members waiting

- Kind: load
- State: open
- Test: `door.TestMembersDoNotNoticeTwoSilentNodesOnABusyHost`

## How it showed

It is what is left of [two silent nodes](two-silent-nodes-leave-no-slack.md). At 4,000 phones a second on nodes of two cores, the worst ten seconds after two nodes fail have a p99 of about 300 ms on a quiet host, and of about 10 s on a disturbed one.
[Performance](../../docs/performance.md) has the release's runs. The test is of the door's model, which shows the miss but not its size.

**The two nodes' return is slow too, even on a quiet host.** In both whole floods with `--down 2`, about three seconds at their boot had a p99 of up to 8.6 s.
The second ran 0b17f574 on a 32-core Xeon, with seed 906942974956. Its seconds had 193 to 325 ms while the two were down, and then 6.1, 8.6 and 4.9 s. Later its host withheld 124 core-seconds, its worst window was 3,471 ms, and it drained in 186 s.

A booting node's port is closed. A wallet that meets two such while another dial waits takes them for a crush, and stands back for 3 to 9 s. That fits both runs, but we traced no single phone, and tried no fix.

## What caused it

Two fifths of the members who have scanned need a second handshake to pay, so for four seconds the three nodes need nearly all of their six cores. Any deficit becomes a queue, and a phone that is then refused stands back for six seconds.

## What was tried

[One handshake for each phone](../one-handshake.md) moved the edge. [Quicker hedges, and a pace set by idle time](../idle-time.md), did not.

Imports go on at their trickle meanwhile, which by their usual cost is about half of one of those six cores. A draft held them to two entries a second for ten seconds.
It failed `consensus.TestNoPressureHoldsBulkBelowEightEntriesASecondHoweverLongItLasts`, so it was dropped before any run on real nodes.

## Known issue

No payment is lost or made twice. Give a region that busy more than two cores a node.
