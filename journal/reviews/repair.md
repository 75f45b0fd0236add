# An independent review of rot, copies and repair

## What was found

- [Two old disks outvoted a sound log](../bugs/two-old-disks-outvoted-a-sound-log.md) whose store had rotted. Fixed, but for [its last entries](../bugs/two-old-disks-outvote-a-rotten-nodes-last-entries.md).
- [A salvage of a half-mended log passed for whole.](../bugs/a-salvage-of-a-half-mended-log-passed-for-whole.md) Voting by the floor had caused that. Fixed.
- [A broken connection wasted a long copy.](../bugs/a-broken-connection-wasted-a-long-copy.md) Fixed.
- [An unreadable sector](../bugs/an-unreadable-sector-kept-a-node-down.md) still kept a node down if it lay in the log's unused room. Fixed.

## What held

- **Voting by the floor.** In 2,500 random stories, up to five nodes had rotten stores or logs, beside one old disk, splits and blackouts. No two histories were applied.
  Every region with at most one node still hurt came back unaided. About one story in nine ended stopped, with two or more hurt; the runbook's cure was not played on those.
  `consensus.TestAgreementSurvivesRotOnAnyNumberOfNodes` keeps a sharper form of this.
- **A long copy among real processes.** The scenario `slow-copy` was played once with 100,000 accounts and 200 stories a second, and the leader was killed after 21 and 43 seconds.
  The copy arrived after 92, and no promise was broken. Several minutes at 4,000 payments a second has been shown only in part: the minutes on a fake clock, and the load not at all.
- **Three rotten stores,** with one bad bit each in the open volume, at a plain restart.
- **An older log** is refused by its format's number, and left as it is. It now has a test.
- **By reading alone:** only admission acts on the rows of budgets, so replicas that differ in them apply the same ledger. No way was found for the id index to forget an id.

## Tests

Each of these was seen to fail with its bug planted: the two tests of a copy across changes of leader, that of the choice of donor, that of a disk which was briefly full,
and `vouchleaver.txtar`. The fix for a stream that was given up on now has a test that needs no timing.

| Changed test | Verdict |
|---|---|
| `TestANodeWithACorruptLogRejoinsAsLost` | Sound. It now reads the status, and the tests of the floor guard the vote |
| `watch` and `clearUp` | As strict: a node below its floor counts wherever it counted when it was lost. They never hurt more than two, hence the new random test |
| The simulation's `setAside` | It does what the node does |
| `rot.txtar` | The two refusals that went were about putting an old log back, which can no longer be asked for |
| The planted bugs that replace `recovery-old-log-put-back` | Both are caught, and guard what can now go wrong |
| The ports of the long copies | As strict, and they demand a single copy. A donor that is slowed by lending is not played, since the leader is now asked last |
| The port of two full disks beside a laggard | As strict in consensus, but no longer played on whole nodes |

## A second reading, of this review's own fixes

Another reader, who wrote none of them, attacked these by reading, and proved no fault.

- **`LacksHiddenCommit`** never turns away a candidate that has every committed entry, since both of its bounds err low. What it knows outlasts a restart, but not the
  first entries that a leader sends. From then on the node has only its floor.
- **`isWhole`** is right for a log whose entries are only hidden, which is whole, and for one that has begun to be rewritten, whose floor is on the disk.
- **`awaitedUntil`** keeps the log for at most ten seconds of silence, and only for a stalled peer, so a dead one cannot fill a disk.
- **`noteUnreadable`** opens the log only if the place of the next record can be read and holds none. It would take a second fault, silent and at that very place, to hide a record.
  A torn last record beside a bad sector in unused room still keeps the node down, which is the safe side.
