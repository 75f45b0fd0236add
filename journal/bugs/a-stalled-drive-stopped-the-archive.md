# A stalled drive stopped the archive, with no alarm

- Kind: crash or hang
- State: fixed
- Test: `archive.TestACallThatHangsOnOneDriveStopsNothingElseAndIsNamed`

## How it showed

A tester, which was a model, froze one drive of four, which could still be listed. No volume left any node, and `status` said "healthy".

## What caused it

Only listing and members' reads had a deadline. The writing and the reading back of a copy had none.

## How it was fixed

Every call on a directory goes through a lane, which gives up on it and then refuses others until it has returned. Members' reads, checks and writes have a lane each, so a drive that takes no writes is still read. `archive_out_of_reach` names a drive with a stalled lane. The test hangs each kind of call in turn.

## What it cost

A drive that needs more than 20 seconds to sync 8 MiB takes no copies.
