# A rotten node gave up a log that nobody could check

- Kind: lost data
- State: fixed
- Test: `consensus.TestARottenNodeWithAnotherHistoryKeepsItsLogThoughItHasMissedHundredsOfElections`, `consensus.TestALostNodeWithAnotherHistoryAndNoMachineKeepsItsLog`, `node.TestANodeThatLostItsStoreKeepsItsLogForASalvage`, `node.TestARestoreWithTheLogKeepsTheLogThatTheNextStartDiscards`

## How it showed

After a false `vouch`, one node held the only record of some payments, and had lost its store. It came back after 256 elections, when the others had trimmed their logs past its own. It took their copy, and its log was emptied with no alarm.
A review found a shorter way: if the end of its log was damaged too, it emptied the log as it started, before it had heard anyone.

## What caused it

[The comparisons](a-rotten-node-gave-up-another-history.md) need something that goes back far enough, and terms that differ. A node with no ledger had none that it could [keep](a-node-that-missed-256-elections-never-came-back.md).
`restore --with-log` rests on the same comparison.

## How it was fixed

Nothing now depends on the comparison. A node that starts with committed entries which it cannot apply first keeps its log in `data/kept-log-N`, and so does `--with-log`. An alarm names the directory, and a salvage can read it.
The files are hard links, so keeping them needs no room and reads no bad sector. The living log never reuses those files.

## What it cost

Every such repair raises `store_set_aside` until an operator deletes the directory, though it is nearly never needed. Until then it holds a log's worth of room, about 256 MiB and at most 2 GiB.
A file system with no hard links must find room for a copy before the node starts. Nobody compares the kept log with the region's unasked.
