# A few seconds of failed reads condemned five sound stores

- Kind: crash or hang
- State: fixed
- Test: `node.TestFiveStoresThatCouldNotBeReadForAWhileAreKept`, `node.TestAStoreIsKeptIfReadsComeBackJustAfterItFailedToOpen`, `node.TestAStoreThatStoppedAtAFailedReadIsSetAsideIfItHasRotted`, `node.TestAStoreWhoseSectorsStayUnreadableIsSetAside`

## How it showed

A tester of the promises found it. Every read of all five nodes failed for four seconds, under load. Each node stopped, and at its next start set its store aside unread.
The region then waited for ever, and `backup salvage` found no ledger, though no byte was damaged.

## What caused it

[One read that failed was taken for a bad sector](an-unreadable-sector-kept-a-node-down.md), and the next start believed the last run without looking.

## How it was fixed

A store that stopped at a failed read is read through at the next start, and kept if it is sound. No store is set aside until it has failed twice, and after each failure
its disk has taken a sector and given it back 64 times. Until then the node exits, and leaves the store as it is. A store that gave wrong bytes is condemned as before.
Reads that fail seldom enough to pass that probe [needed another fix](reads-that-failed-now-and-then-condemned-five-sound-stores.md).

## What it cost

The start after a failed read waits for the hot state to be read through. A node whose disk can read nothing keeps exiting, where it used to start with an empty store.
The data directory may hold an empty file, `unread`.
