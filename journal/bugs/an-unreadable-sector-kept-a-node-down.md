# An unreadable sector kept a node down

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestAnUnreadableSectorInOldLogDoesNotKeepANodeDown`, `consensus.TestALogThatCannotBeReadAtAllIsLeftAsItIs`, `raftlog.TestOnlyABadSectorThatMayHoldTheNewestWriteKeepsALogShut`, `store.TestAStoreThatNeedsAnUnreadableSectorToOpenIsCorrupt`

## How it showed

Every start failed on a sector of log that nothing needed. Had the sector given wrong bytes, the node would have started.

## What caused it

An I/O error was always taken for a disk that refuses, and never for rot.

## How it was fixed

The log takes such a sector for bad records, if a sound record follows. It also passes over one in the room that is kept ready for later writes, since no record has begun there. A store that cannot read a file which it has opened is corrupt, and is fetched again.

## What it cost

Nothing.
