# Failed reads of the log at one start were taken for rot for good

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestFiveLogsThatCouldNotBeReadAtOneStartAreWholeAtTheNext`, `raftlog.TestAFewFailedReadsLeaveNoGap`, `raftlog.TestALogIsLeftAsItIsIfReadsComeBackWhileItIsOpened`

## How it showed

A tester of the core found it. After a blackout, four reads of an older file of the log failed on each node as it started. All five then waited for ever, though no byte was damaged.
Restarts did not help, and `backup salvage` gave a ledger without the payments, with a warning. It is the log's twin of [a bug of the store](a-brief-read-error-condemned-five-sound-stores.md).

## What caused it

[A sector was taken for bad](an-unreadable-sector-kept-a-node-down.md) if it failed once more. The log then began after the gap, and the start wrote that beginning down.
Every later start believed it, and dropped the entries before it, which it had just read.

## How it was fixed

While entries are hidden behind a gap, a write repeats the beginning that the disk already has. So each start finds its own gaps, and a log that can be read again is whole again.
A sector is bad only if it fails eight times in a row, and once more after the newest write has been read. If that last read succeeds, the node exits and leaves the log as it is.
A sector that stays unreadable is mended from the other nodes, as before. The format is the same.

## What it cost

A bad sector is read eight more times at a start. A node whose reads fail very often may keep exiting until its disk is mended or replaced.
If one file fails for the whole of a start on all five nodes, while the others can be read, the region waits until a node is restarted.
