# A power cut just after a gap in the log was crossed stopped the region

- Kind: crash or hang
- State: fixed
- Test: `raftlog.TestAGapCanBeCrossedAgainUntilTheCallerIsDurablyPastIt`, `raftlog.TestTheFirstEntryWrittenAfterAGapIsNotGivenUp`

## How it showed

A tester of disks found it. On all five nodes a record of the log that held no entry had rotted. They crossed the gap by themselves, and were killed as soon as they were ready, while syncs were slow.
All five then waited for ever, though every entry was on the disks. `backup salvage` lacked ten confirmed payments, with a warning.

## What caused it

A gap moves the log's beginning. Once a node had crossed it, its next write recorded that beginning, and the older files were deleted. The store had not yet flushed what it had applied from them.

## How it was fixed

A beginning that a gap has moved is recorded only once the store is durably past it. Files are deleted only up to the recorded beginning. Until then, each start can cross the gap again.

That rule alone had a flaw, which a test showed. Opening gave up the first entry after a gap, to learn a term. If no entry had followed the gap, that would now be a new one, perhaps not committed.
So opening takes the term from a record without entries, if one comes first, and then gives up nothing. The format is the same.

## What it cost

After a gap, the older files of the log stay until the store's next flush.
