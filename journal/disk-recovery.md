# Old and empty disks

> **Since this was written:** [lineages](lineages.md) deal with foreign disks and stale marks.
> [Disks that fail, fill or rot](failing-disks.md) deals with failed syncs, full disks and bad blocks.
> A quorum is now [three clean nodes or all five](bugs/two-old-disks-erased-payments.md), and no longer any four.
> An emptied node now votes [before it has all of history](repair.md).

## The problem

Raft trusts a node to remember its votes and the entries that it acknowledged. A node restored from a backup, or
whose disk lied about a sync, has forgotten them and cannot know it. Let three nodes commit a payment, and one of
them forget: with the two that never saw it, it makes a majority that erases the payment.

## The options

| Option | Verdict |
|---|---|
| Plain majorities, and tell operators never to restore a disk | Lost or misread committed data, or stalled, in 73 of 300 random seeds |
| A restarted node never counts until it has caught up | Safe, but after a blackout nobody counts |
| Always four of five | Safe, but two nodes down stop the region |
| **Three clean nodes or any four, and a mark off the disk to be clean at once** | Chosen. The rules are in the package comment of `internal/consensus` |

Only the first and the last were run.

## Fitting it around the library

Holding a suspect's acknowledgements outright would stop raft's flow control, and the node would never catch up.
Instead raft is shown each one **clipped** to what a proper quorum already holds. Votes are held until they make a
quorum. Reads simply wait for three clean nodes, since a suspect with a leader is clean a moment later.

Raft never lowers its count of what a follower holds. When a new boot refuses an entry that an old one had
acknowledged, the leader hands over, which resets the count. A heartbeat's commit index is cut down by the
follower to what that boot has itself matched.

## "Any four" was not enough

We began with the rule as three clean or any four. It assumes that at most one of the four has gone back, but four
acknowledgements need not be given at one time. A deposed, paused leader holds its own, a friend's, and one from
an old disk. That node heals; a second disk is rolled back and gives the fourth; a stale entry commits, with never
two old disks at once. We found this on paper, and `TestAcknowledgementsFromOldDisksDoNotAddUpOverTime` shows it
on the real code when the fix is taken out.

The fix costs no round trip. A suspect counts only for entries made, or elections begun, after its boot was first
heard, so all four were running at that instant. For the same reason an acknowledgement keeps the standing that
its sender had when giving it.

It did cost a stall: the first entry that a new boot can count for may lie beyond flow control's reach. A leader
that has been stuck so for two seconds steps down, and in the next term the boot counts from the start.

## The mark

The mark is the stamp of the log's newest write, written after the log and before any reply. Our first sketch, a
counter compared by "at least", fails: restore an early copy, run a little, restore a later copy, and the later
copy's counter is higher though it has forgotten. So a stamp holds a random salt and must match exactly: the newest
write, or the one before, since a crash can come between the log and the mark. A mark that is ahead of the log
proves the disk old, and the node then counts for nothing.

A mark on a second device adds a second sync to every write, after the first. Side by side, a crash would look
like a rollback. That cost has not been measured.

## Losing disks while a node is replaced

A replacement has three steps: add a learner; vote as both the old five and the new; vote as the new alone. A node
counts by the last step that it *knows* to be committed, and raft tells it only through a leader.

Six of 104,000 simulated networks stalled there for good. In each, two disks were empty or old, so all three sound
voters were needed. One or two of those knew that the last step was committed. The rest still wanted three of the old
five, and could not get them: the old node was switched off (three seeds), or refused them for its own log's sake
(three). Nor would they elect one who knew, whose log was shorter than theirs.

| Option | Verdict |
|---|---|
| Count by the last step in the log, committed or not, as the Raft paper does | The library counts for itself, and cannot undo a step. Not tried |
| Let a node that knows win with a shorter log | Loses entries |
| **Every message names the last entry that its sender has applied. A node that has had no leader for a second, and holds that entry, takes it as committed** | Chosen: `learnCommit` |

**Why it cannot elect a leader that lacks a committed entry.**

1. What is learned is true. A node applies only committed entries, and an old disk makes that news old, never false.
   One index and term name one entry and one history before it, since a term has one leader (rule 4). Raft itself
   compares them with its log, unwritten entries included.
2. No log changes, and no rule for granting a vote. A candidate still needs a log as good as each voter's, and a quorum
   by rule 2. One that learns gives up its campaign, so no votes are carried from one count to another.
3. Only the membership that it counts by changes, and to a committed one. A message from the last leader could have
   told it the same, so the state is one that raft already reaches. It also takes up the sender's term, as it would
   have the leader's.

**Why it is enough.** Three sound voters of the new five hold every committed entry between them, so the best of
their logs holds whatever any node reports. That node learns all that any knows, and the others will vote for it.

**What cannot be cured unaided.** Let the old node be dead, and two more of the old five lose their disks before any
survivor hears that the last step is committed. The survivors cannot tell this from a history in which those three,
cut off and not yet counting the newcomer, committed payments by themselves. Moving the step at which the old five stop
counting only moves the gap. But an operator may know that the old node never ran beside its successor, which rules
that history out. The status says so, and `islandline dismiss` gives that word. The nodes then answer yes in the dead
one's name: an old quorum becomes two of the other four, which meets any three of them, and the new five need their
own quorum as ever. Before the second step the newcomer has no vote, and three lost disks are three lost disks.

A test that strikes at each step then found a second stall. A leader elected just before the old node went could not
commit, but raft kept it in office, since it counts a majority of any standing. A leader that has had no quorum by
rule 2 for two seconds now steps down.

## Nodes that half work

Every storm used to end with all mended. One that mends only three nodes, and leaves the others half cut off, stuck
or without their data, found four more ways to stall, listed in [bugs](bugs.md). Three had one root: raft takes any
answer as a sign of health. Now a leader counts only followers that answer its heartbeats, a node whose disk has been
stuck for two seconds stays out of elections, and after five it stops following.

## How we know

`go test ./internal/consensus -run RandomFaults -seeds N` runs two storms for each seed, one by chance and one of
ambushes. It checks every applied line, answer, read and term, and then demands recovery.
`-run AnyStepOfAReplacement` strikes at each step of a replacement, and `-run ThreeSoundNodes` mends only three nodes.
With `-first 2000000` the last soak ran 1,500, 9,000 and 11,000 seeds of the three, and all passed.

Of 1,000 replacements, 35 stall without `learnCommit` and 71 without `dismiss`, and 2 apply a wrong line if a peer's word is
taken without comparing terms. The simulation's six seeds recover at b192fb3 with the cure switched on only once
their faults have ended, which leaves each story the same until then.

To see whether the tests can fail, each rule was taken out in turn:

| Taken out | Random seeds that fail, of 300 | A scripted story fails |
|---|---|---|
| Four are needed when one is suspect | 73 | yes |
| A suspect's acknowledgements are clipped | 90 | yes |
| A suspect confirms no read | 72 | yes |
| Only its own welcome makes a node clean | 138 | yes |
| A heartbeat's commit index is cut down | 39 | yes |
| An empty or corrupt disk counts for nothing | 14 | yes |
| Replies wait for the sync | 6 | yes |
| A suspect's acknowledgement counts only for later entries | 0 | yes |
| A suspect's vote counts only in later elections | 0 | yes |
| Replies count only for the boot that asked | 0 | yes |
| No second vote in a term | 0 | yes |
| The outgoing membership needs its own quorum | 0 | yes |

So chance does not reach five of the rules: they rest on argument and on the stories. Before ambushes were added
it missed seven. The soak found no breach of safety, but several stalls and storms of messages, listed in
[bugs](bugs.md); nearly all came from raft not being shown what a follower really holds.

## What it does not cover

- Two silently old disks at once, or a wrong `vouch`.
- A snapshot of a whole virtual machine, which brings the mark back with the disk.
- Three lost disks. The region stops, and is restored from a backup.
- Rot in the log's last record looks like a torn write. With a mark it is noticed; without, it is one silent rollback.
