# Repairing a node

## The problem

At 130 million payments an emptied node took 424 s to come back on one region, and on another, whose disks were capped at 100 MiB/s, it
never did. The leader streamed its whole store. That made it look slow, so it handed over. The copy then had to begin again, and the second
one did not fit on the disk. Any absence longer than 256 MiB of log cost the same, and so did one bad block.

## Who sends

| Option | Verdict |
|---|---|
| The leader sends, and is excused from being judged slow | Every payment passes through it, so it would really be slow. And the copy would still end with its term |
| The leader asks a follower to send, as CockroachDB does | A second protocol, with state on three nodes |
| **The leader only says that its log no longer reaches, and the node pulls from whom it likes** | Chosen. It removed more of consensus than it added |

Only the last was built. A snapshot is committed state, so it owes nothing to a term. Raft is told at once that its snapshot has arrived. It probes
again at the next heartbeat, and either finds the node's place or wants another snapshot. So the leader keeps no state, and an election loses none.

Every node now keeps its log for a peer that is behind, since any may lead by the time that the copy ends. That did nothing at first: an emptied node
knows no members, so it reported to nobody, and only the leader had heard of it. `TestOneSnapshotIsEnoughThoughTheLogMovesOnAndTheLeaderChanges` found it.
For the same reason a node that has just started has often heard only the leader, so it waits for one round of reports before it picks a donor.

## Resuming

A donor could keep a checkpoint on its disk, and the receiver a note of how far it had got. Both would need tidying after every kind of crash, and
the copy would be tied to one donor and one snapshot, which grows stale. We took rsync's way. Each part of the rows lies in a file named after its
SHA-256. A new attempt, from any peer and of any newer snapshot, sends that hash, and gets either "the same" or the new rows. There is no note to
keep, and a torn part simply no longer fits its name. The price is that the donor reads all the rows again, which takes seconds now that history is not among them.

Id files and closed volumes are the same on every replica, and end with a hash of each megabyte. So one procedure serves for all: check each megabyte
that is here, and fetch it if it is wrong. That fetches a file, resumes one, and mends one in place under its readers, even if every peer's copy has rotted
somewhere else. When rot in the rows does cost a store, the next one takes its files back by hard links, and checks them the same way.

A donor first made three copies of each megabyte that it sent, which by arithmetic doubles its garbage under phones. It now makes none. Lending then took 3% and 5% of two
donors' processor time.

## Voting without history

An emptied node that waited for all of history would be away for hours in a region's tenth year. One that votes at once makes "on a majority" untrue,
and five new disks in a row would lose everything. So it may go without a volume only if it has just seen it, with no known rot, on three other members.
`node/stock.go` has the argument. A member that is being replaced does not count.

The check is made before a snapshot is installed, and not only before a vote. A node that was merely away has lost nothing and votes throughout,
but its log may be the third copy of entries that the snapshot holds only by name. A node that was restored without some volumes needs no snapshot,
so it takes no entries until the same check has passed.

If every member answers and none has a volume, the node goes on. To wait would save nothing.

## What was measured

`drill aged`, on one 32-core machine that was doing other work, with five nodes of two cores. It had no room for five ledgers of 100 million payments.
So a build that was not kept began each node's index with 98 million random ids, 1.6 GB, and the drill added 1.5 or 2.5 million real payments. That
gives the hot state of 100 million, but only a few closed volumes. Each node's reads and writes were capped at 100 MiB/s, **on one shared disk**. A former
leader was killed 8 s after the emptying, and the emptied node itself after 16 s. The checker passed every run.

| 4,000 payments a second | Votes again, s | Worst window until it is whole, p99 in ms |
|---|---|---|
| Pooled client | 28 | 17 |
| Pooled client, the page cache dropped, the disk busy with other work | 62 | 3,380 |
| Phones | 29 | 2,045, and 53 unpaid |
| Phones, the page cache dropped, before lending was made cheap | 55 | 7% unpaid |

Phones at that rate need more than three nodes, and the bad window is the one in which a second node is down. With four, the p99 of single seconds was 40 to 500 ms, against
30 to 150 with five. With a cold cache too, four did not keep up until the fifth was back. How much of that is the copy's doing was not found out.

## What is left

- "Verified" means checked when it was written or fetched, and by the daily scrub since. To read three copies before a vote would take as long as fetching one.
- The id index must come whole before a vote. At 17 bytes a payment and 100 MiB/s, that is three minutes for each billion.
- A node that has been away, and returns while two others are down, must fetch the volumes that it missed before the region can go on.
- Rot in the rows or the open volume still costs a restart, and a copy of the rows.
- A node that is refilling turns away members who want old history. It does not fetch a page for them.

## The rules in full

These are the rarer rules of version 0.2.0. [The design](../docs/design.md#repair) has the usual course, and [Recovering](../docs/recover.md#damaged-disks) has what an operator does.

**Volumes with few copies.** A node that was restored without some volumes needs no copy of the ledger, but it too fetches those that fewer than three others have before it votes.
A node does not wait for a volume that nobody has. For that, every other member must say that it has no sound copy, even one that is itself taking a copy of the ledger.
A member that has the volume in a store that it has set aside is waited for, except by one that has too.
Only a node that an operator has excused, or left out of a restore, need not answer. While that stands, nor need a successor that has no vote yet.
The disk of such a node is not touched, and the others fetch from it if it comes back.

**Hot state.** A node patches the bad part as it runs, and needs room only for that part. If that keeps failing, it stops, to be restarted and repaired.
It does so only once the other four are ready, one's hot state has just been read through without fault, and its disk has room for a second copy.
It sets the store aside at once if it needed the damaged part in order to start, or to apply an entry.
A read that merely failed is tried again first: the next start reads the hot state through, and keeps the store if it is sound. While the whole disk fails, the node exits and sets nothing aside.

**Logs.** A node that sets its store aside keeps its log. So does one that finds a bad record in the middle of its log, or at the end if it has its mark.
`status` calls it `lost`, but it still votes, for any node whose log is as long as its own was.
If nobody is elected within two seconds, it applies what it has before the gap, copies the ledger of any peer that has got further, and stands with its whole log.
It also hands whatever entries it can still read to any node whose log they continue, committed or not, so that that node can stand instead.
No change of membership is taken in that way, since only a leader's append shows that the one before it was committed.
If such a change is among the last entries, or those are corrupt in all three logs that had them, they may have been acknowledged, and nobody is elected.

**Headers and sectors.** One bad byte in the header of a log's file is put right as the node reads it. Worse damage to the newest file's header hides what the node last promised, so it counts as a lost disk until a leader has repaired it.
A sector that the device cannot read counts as corruption. Only if it may hold the log's newest write does the node refuse to start, since the device may just have come loose.
A node also exits if a sector of its log fails and can then be read, and its next start goes on.

**Several replacements at once.** As soon as a successor has caught up, it takes the vote of the node that its amendment removed.
But if that node is at work, and another that is being replaced is silent, it takes the silent one's vote, and the last successor takes what is left.
If both have just fallen silent, it may wait ten seconds to see which is so. It is not ready until it has a vote.
