# A rotten node gives up a history that the others cannot check

- Kind: lost data
- State: open
- Test: `consensus.TestARottenNodeWithAnotherHistoryKeepsItsLogThoughItHasMissedHundredsOfElections`

## How it showed

After a false `vouch`, one node held the only record of some payments, and had lost its store. It came back after 256 elections, when the others had trimmed their logs past its own. It took their copy, and its log was emptied with no alarm.

## What caused it

Nothing that the others have goes back far enough to compare, and the node has no ledger that it could [keep](a-node-that-missed-256-elections-never-came-back.md).
By reading, its log is also lost if the leader still has the entries to send it, and both histories have one term at its last committed entry.

## What was tried

[Two comparisons were built](a-rotten-node-gave-up-another-history.md), against the peers' logs and against the trail of their copy. This test passes neither. To refuse every copy
that cannot be compared would keep an innocent node out for ever. Saving the log, as an old ledger is saved, was not built.

## Known issue

If a region has forgotten payments because old disks were vouched for, and the one node that remembers them also has a damaged disk that node can in rare cases lose its record of them with no alarm.
After any `vouch`, copy the disk of a node that was away before starting it.
