# A follower with two rotten files vouched for a rollback

- Kind: lost data
- State: fixed
- Test: `node.TestAFollowerWithRotInItsNoteAndItsLogStillFindsARollback`

## How it showed

A model acting as a tester found it, before any release had it. With rot in `reached.json` and early in the log, the follower took a base from a region that had gone back, and the same money was credited twice.

## What caused it

Without its note, the follower took the entry before the gap for its last, though sound runs lay beyond.

## How it was fixed

Where the note is lost, the last sound run stands for it, for every reader of a history. If the log's end is lost too, nothing shows how far it went: [that limit](a-rollback-with-no-outage-is-credited-across-a-gap.md) stays.

## What it cost

A history with no note has its last segment read whenever it is listed.
