# A kept log's test no longer saw a shared file reused

- Kind: weak check
- State: fixed
- Test: `raftlog.TestAKeptLogStaysAsItWasWhileTheLivingOneReusesItsFiles`

## How it showed

In a full run of `make mutants` at ef968b82, the planted bug `kept-log-is-overwritten` survived a test that it named.

## What caused it

Whether a dead segment is reused or deleted depends on the story. In that one no shared segment was overwritten, even with the bug. The log had no test of its own for this.

## How it was fixed

The log has one, with and without a reopening. The patch also names a story of `consensus` that does reuse such a file. The old test stays.
The planted bug is caught again.

## What it cost

Nothing.
