# A rotten node gives up a history that the others cannot check

- Kind: lost data
- State: open
- Test: `consensus.TestARottenNodeWithAnotherHistoryKeepsItsLogThoughTheOthersHaveTrimmedTheirs`

## How it showed

After a false `vouch`, one node held the only record of some payments, and had lost its store. It came back after the others had trimmed their logs past its own. It took their copy, and its log was emptied with no alarm.

## What caused it

Such a node cannot work out its trail, for want of the state before its gap. It can name only an entry and its term, and the others no longer know that entry's term. By reading, the same
holds if both histories have one term at that entry.

## What was tried

[Peers now hold that entry against their logs](a-rotten-node-gave-up-another-history.md), which was built for this test too, and mends the cases in which they still have it. The rest needs
the node to hold its hidden entries against the trail of the copy, as `backup restore --with-log` does, and then to raise the alarm by itself. That was not built.

## Known issue

If a region has forgotten payments because old disks were vouched for, and the one node that remembers them also has a damaged disk and is long away, that node can lose its record of them with no alarm.
After any `vouch`, copy the disk of a node that was away before starting it.
