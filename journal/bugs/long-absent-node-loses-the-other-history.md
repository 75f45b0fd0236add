# A long absent node gives up the only record of a forgotten history

- Kind: lost data
- State: open
- Test: `consensus.TestAnotherHistoryIsNoticedThoughEveryNodeOfItHasRestartedAndTrimmedItsLog`

## How it showed

By reading the cure for [two histories](nothing-noticed-two-histories.md). A region forgets some payments, as by a false `vouch`, while the one node that has them
is off. The others go on past that node's last entry, trim their logs, and are each restarted. The node comes back, sees nothing amiss, and replaces its ledger by a copy of theirs.

## What caused it

A second history shows by its terms or by its members' latest runs. Once all of those are later than the node's last entry, it looks like a sequel of the first.

## What was tried

Comparing runs as well as terms closed the case in which some node has not restarted. The rest was not tried. It needs a record that outlasts the log, such as the
first index of every term, which a donor would show before its snapshot is installed.

## Known issue

If a region has forgotten payments, through a false word from an operator or old disks under three nodes, a node that still has them usually raises an alarm when it returns.
If it was away for long, and the others have all restarted meanwhile, it may instead copy their ledger over its own: so after any `vouch` or `excuse`, copy an absent node's disk before starting it.
