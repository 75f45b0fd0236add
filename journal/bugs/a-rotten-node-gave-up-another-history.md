# A rotten node gave up another history, and raised no alarm

- Kind: lost data
- State: fixed
- Test: `consensus.TestARottenNodeWithAnotherHistoryKeepsItsLog`, `consensus.TestARottenNodeWithAnotherHistoryKeepsItsLogThoughTheOthersHaveTrimmedTheirs`

## How it showed

After a false `vouch`, one node held the only record of 140 payments, and had lost its store or one early entry. It took the others' history in place of its log, and nobody raised `two_histories`.

## What caused it

Nodes compared only what they had applied, and such a node has applied nothing that lies beyond its gap.

## How it was fixed

Its messages name the last entry that it has committed beyond the gap, and each peer holds that against its own log. It heeds no peer that has yet to hear it.
If their logs no longer reach so far, it holds its own against the trail of their copy, refuses that, and waits with the reason in its status.
Where both fail, [the log is kept](a-rotten-node-gave-up-a-log-that-nobody-could-check.md).

## What it cost

Two more bytes in a message, and a new version of the protocol between nodes. A rotten node may take a second longer to begin mending, or to vote.
