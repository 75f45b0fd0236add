# The follower went back to an earlier history

- Kind: lost data
- State: fixed
- Test: `follower_grant.txtar`

## How it showed

A model acting as a tester found it on real nodes. A second backup key was added and dropped. The follower went on in `history-0001`, so the stale `history-0002` looked newest, and a recovery from it lost payments that were copied.

## What caused it

It resumed the first history that had the region's keys.

## How it was fixed

It resumes only the last history of a lineage. The list of histories says how far each goes.

## What it cost

Keys that return take a whole new copy.
