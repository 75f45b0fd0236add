# A long absent node gave up the only record of a forgotten history

- Kind: lost data
- State: fixed
- Test: `consensus.TestAnotherHistoryIsNoticedThoughEveryNodeOfItHasRestartedAndTrimmedItsLog`, `consensus.TestASnapshotMustContinueTheHistoryThatItReplaces`, `consensus.TestALedgerOlderThanTheTrailIsNotTakenToBeContinued`

## How it showed

By reading the cure for [two histories](nothing-noticed-two-histories.md). A region forgot some payments, as by a false `vouch`, while the one node that had them
was off. The others went on past that node's last entry, trimmed their logs, and were each restarted. The node came back, saw nothing amiss, and replaced its ledger by a copy of theirs.

## What caused it

A second history showed by its terms or by its members' latest runs. Once all of those were later than the node's last entry, it looked like a sequel of the first.

## How it was fixed

Every ledger keeps a *trail*: for each term, the index of its first entry and of its first with data, under a running checksum. Every message names its sender's last such milestone.
The node that is ahead looks it up, and tells the other if it was never there, so both raise `two_histories`. A snapshot is held to the same test before it is fetched, and again before it is installed.
The trail keeps 256 terms. A ledger that is older than that is [saved before a copy replaces it](a-node-that-missed-256-elections-never-came-back.md).

## What it cost

The bookmark's format and the protocol between nodes changed. A message has up to 20 bytes more. The bookmark, which is saved with each batch, grows by about 12 bytes a term, to about 3 KiB.
