# Rot in a record without entries, in all five logs, stops a region

- Kind: crash or hang
- State: open
- Test: `raftlog.TestRotInARecordWithoutEntriesHidesNoEntry`

## How it showed

A tester of old disks made five payments and killed all five nodes. Each then started once alone, which writes a record without entries. All five started, took five more payments, and were killed.
One bit of that record was flipped on each node. All five then waited "for the election of a node that has all that this one had", also after a restart, though every entry was readable on every disk.
`backup salvage` ended at entry 20 of 37, with its warning. With the same rot on four nodes, the region answered and the balance was right.

It is akin to [rot in the last writes of all five logs](rot-at-the-end-of-all-five-logs-stops-the-region.md), but about 15 records followed this one.

## What caused it

At the kill, the commit index was 20 and the last entry 21. `replay` takes any break in the sequence of records for a gap. It keeps what lies before only as far as that is known to be committed,
and restarts the log after entry 21. The record after the gap is of a later term, so its commit index is not trusted for the older entries. No node can apply entry 21.

The test shows this for one log. It does not run five nodes.

## What was tried

No fix was tried. The bug was found in the last minutes of the last session. That left no time to change how the log is recovered and have a tester attack the change, and a mistake there can lose payments.

The tester suggests this, which has not been built or checked: do not restart the index if the record after the break is no reset, has no entries, and names the same last entry as the index has.
By log matching, no entry was then lost or replaced.

## Known issue

If the same record rots in the logs of all five nodes, the region can stay stopped even though that record holds no entry. It was seen with the record that a node writes when it starts after a kill.
`backup salvage` then warns, and lacks the payments from just before that record on. They are still on the disks, so keep all five, and follow the runbook for losing a whole region. No fix has been tried.
