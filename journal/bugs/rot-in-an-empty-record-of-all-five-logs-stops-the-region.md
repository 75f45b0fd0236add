# Rot in a record without entries, in all five logs, stops a region

- Kind: crash or hang
- State: fixed
- Test: `raftlog.TestRotInARecordWithoutEntriesHidesNoEntry`, `raftlog.TestRotCostsNothingInARecordWithoutEntriesAndBringsBackNoEntryInAnother`

## How it showed

A tester of old disks made five payments and killed all five nodes. Each then started once alone, which writes a record without entries. All five started, took five more payments, and were killed.
One bit of that record was flipped on each node. All five then waited "for the election of a node that has all that this one had", also after a restart, though every entry was readable on every disk.
`backup salvage` ended at entry 20 of 37, with its warning. With the same rot on four nodes, the region answered and the balance was right.

It is akin to [rot in the last writes of all five logs](rot-at-the-end-of-all-five-logs-stops-the-region.md), but about 15 records followed this one.

## What caused it

At the kill, the commit index was 20 and the last entry 21. `replay` took any break in the sequence of records for a gap. It keeps what lies before only as far as that is known to be committed,
and restarts the log after entry 21. The record after the gap is of a later term, so its commit index is not trusted for the older entries. No node can apply entry 21.

## How it was fixed

A break is no gap if the next record proves that its log had an entry which has been read. By log matching it then had all those before. It proves that by naming the same last entry, by
repeating an entry, or by going on from one that is committed or of the same term. Nothing is concluded across a snapshot, or if the node rejoined meanwhile.

The tester had suggested only the first of those. A test that rots each record in turn, through random elections, showed that to be too little. The commonest record without entries is a vote,
and after it comes the first entry of a new term, which does not say what it follows. So that write now repeats the entry before. At first it did so only if that entry was not committed. The same test
found that the rotten record can be the one that said so.

## What it cost

One entry is written twice at each change of term. The format is as it was, and the previous release reads such a log. In a log that it wrote, rot in the last record before a new term still makes a gap.
The tests are of one log, and do not run five nodes.
