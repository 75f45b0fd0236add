# After a stall, nodes greeted hedges that nobody wanted any more

- Kind: load
- State: fixed
- Test: `httpd.TestALateHedgeIsShedOnlyWhileOthersWaitAndANewPhoneIsNot`

## How it showed

A tester ran `drill steady --phones --freeze 5 --stall 10s --seed 9887849365`. After the nodes went on, p99 was last over 300 ms at 13.4 s, where ten are wanted.

## What caused it

A phone that is not answered dials every node by its own name, and its browser goes on dialling after the page has hung up. At 4,000 payments a second the stall left some 300,000 dials.
They came back as the kernel repeated them, and kept each node's queue of 4,096 connections full. A node counted only the wait for a core, so it greeted them like any others.
New phones waited behind them, and so hedged too.

## How it was fixed

A handshake for the node's own name is shed before its key exchange, if it is over 100 ms old by the kernel's count and other handshakes are waiting. A phone's first try uses the region's name, and is treated as before.

[Measured on a busy machine at half the rate](../under-load.md#a-stall-of-the-whole-region), recovery went from 15.9 s to 12.7. That does not show that ten seconds are now kept.

## What it cost

Availability: while a node is overloaded, a phone that comes to it from a hung node is turned away sooner than a new one, and tries again. So is one that remembers this node from an earlier hedge.
Only Linux tells a connection's age. [Scans still give up](a-scan-gives-up-during-a-stall.md). No format changed.
