# Each failed start left a log segment behind

- Kind: crash or hang
- State: fixed
- Test: `raftlog.TestStartsThatWriteNothingLeaveNoSegmentsBehind`

## How it showed

A node in a crash loop added a file to its log at every start.

## What caused it

Opening the log begins a segment, and only later writes let segments go.

## How it was fixed

Opening first deletes the last segments if they hold no record.

## What it cost

Nothing.
