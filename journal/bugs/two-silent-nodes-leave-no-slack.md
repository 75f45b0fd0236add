# Two silent nodes leave no slack

- Kind: load
- State: open
- Test: `door.TestMembersDoNotNoticeTwoSilentNodesWithLittleSlack`, `door.TestTwoSilentNodesOnABusyHostLeaveNoBacklogAtTheUsualRate`

## How it showed

With two of five nodes down in a flood, the worst ten seconds had a p99 of 259 ms in one run and 2.7 s in the next.
The door's model shows the same edge: 305 ms at 4,500 payments a second, and 4.0 s at 4,000 on a busy host.

## What caused it

Two fifths of the members who had scanned before the failure must make a second handshake to pay. For four seconds three nodes therefore greet 5,600 phones a second, which takes nearly all their cores.

## What was tried

[The door](../needed-hedges.md) cut the wait from 7 to 13 s, by greeting each phone about once. It cannot make a handshake cheaper. With [`own_handshake`](../own-handshake.md), one run gave 244 ms.

## Known issue

Under a full load, some members wait for seconds just after two nodes fail. Nobody goes unanswered, and no money is lost.
