# The archive

It was [taken out](unreleased-work.md) before a release, and [came back at level 4](#its-return) without the deep audit's checkpoints. Commit 3ab0f487 has the first version, which the next sections describe.

## The problem

Every node kept every volume for ever. The largest region closes some 700 a year, or 88 GiB, and the only cure for a filling disk was five larger ones.
[Volumes](volumes.md) were made so that they could leave: applying the log reads none. But a node that lacked one fetched it again, raised an alarm, and would not vote while it was scarce.

## Who decides that a volume may go

| Option | For | Against |
|---|---|---|
| An operator's command copies to three drives, and a log entry says "volumes 1 to N are archived" | Every node, backup and restore learns it from the rows | A new ledger rule, for restores and the audit to carry. One stolen operator's key would have five nodes delete their history. Nobody reads the drives again |
| Each node has one archive disk, and drops a volume when three peers say that they have it there | One mount for each node | Three nodes can mount the same share, and each would count the others' copies. It needs a protocol, and an argument like that of `safeCopies` |
| The nightly backups are the archive | They exist, and hold every volume | Nodes cannot decrypt them, and must not be able to. No receipt could be served |
| **Each node sees three directories, and reads all three back itself** | Nobody's word can delete anything. No change to the log, the ledger or the store's format | Three mounts on each node. Five nodes that share them may each write the same file |

Only the last was built.

## What each part does about it

- **Reads** fall through to the first copy in which the page is sound. A bad page there is never blamed on the node's disk: repair would have made a partial local file under the volume's name.
- **With the archive away,** the first version failed more than it had to. A statement read the line before its period, which for a quiet account may be years old. It now stops at the first event after the missing volumes, if that is early enough.
  A screen's feed opened with 16 lines, so its wallet never went live. It now begins with those that can be read. A page of history is whole or refused unless it is asked for with `in_reach`, since the pages take a short one for the end.
- **A dead file server** never answers. Each call runs aside, is given up after three seconds, and the directory is skipped until that call returns. A request gives up its core first.
- **Backfill and alarms.** A note in the node's home says that a volume was secured, so an unplugged drive is no loss. If every directory is in reach and none has the volume, or all have rotted in one place, the note goes, and the volume is lacked like any other.
- **A node with an empty disk** votes without a volume that a peer has secured, and takes that word for its own note. That deletes nothing. A node with no archive fetches the volume through its peers, which is also how to turn the archive off.
- **A restore** may find only one copy. It reads from that, and `backup refill` sends none of those, since they may not fit. It does not tell peers that they are secured until it has made three.
- **Backups and the follower** are given archived volumes like any other, and never delete one. With the archive away, only a directory that lacks them is incomplete, and says so.
  A follower that was away until its open volume had been archived, and then finds the archive away, keeps that history and begins another. To wait instead would leave new payments uncopied.
- **Imports that wait under a cap** keep their volume on the node. A pending export is in the hot rows anyway. A confirmation for the trustees waits for the archive, and does not go without.
- **A crash.** A copy is written under a name of the writer's own, synced, read back past the page cache, and only then renamed. With one shared temporary name, a node could have renamed another's half-written file over a sound one.
  The store is flushed before anything is deleted, or a power cut could take it back to when that volume was open.

Devices are told apart by file system, the disks under it, ZFS pool and file server's name. One server under two names, or virtual disks on one array, pass for separate.

## The deep audit

| Option | Why not, or why |
|---|---|
| Check signatures only from the last seal, and apply the rules to everything | Built first. With 600,000 payments it took 5.1 core-s for 15.4. But its time grew with all history, and one lost volume ended all deep audits |
| Begin from the ledger's own sealed rows | The audit would then share the tables that it exists to doubt, and they lack much of what it knows of purses. Not built |
| Keep a transcript of all that was read, less the signatures | Equal by construction, but it is history under another name, and spares no rule. Not built |
| Save the state exactly at a seal | The audit looks ahead, so its state there is no function of the history up to there. Not built |
| **Save the state where the audited books ended** | Chosen. There it has nothing left to look ahead to. A hash of the last closed volume's label and of the open volume's pages ties it to the seal |

**The state is saved by reflection,** so a new field is carried unless it is tagged, and one that cannot be saved fails every test. The file names the layout and the release, and has a checksum.

At first it had no key, though it lists members and payments, and backups are encrypted. It is now encrypted and authenticated with age, under a secret made from the operator's key, or from the backup key for `backup verify`.
Neither command need hold the other's key, so each has its own checkpoint. When they shared one, verifying an old backup set it back, and `audit --deep` then needed archived volumes again. The cost is that a new key begins from the first line. The times below are without the encryption.

**What later lines ask about** is kept in the file, and streamed: 12 bytes for each id, each payment received, the rows of sales, and other regions' slices of exports. To read a volume on demand would have been simpler, but a refund of last month's sale is ordinary.
Slices are kept whole, since a mark takes its neighbours to work out, and an export may still wait under a cap. So a region that mostly imports has a checkpoint nearer to its history's size.

**Looking ahead** was feared to need twenty rules rewritten. It took eight: an export that is delivered later, a cap begun with no credit yet, a sale paid again, a recall that a later load overtook, a purse that is first told of keys later,
one that gets its row later, and at level 1, the place of a cure and a revocation that it disowns.

**Rows by which old lines were judged** are hashed, and must be the same next time. Otherwise a pending export could be changed after the audit had passed it.

Two kinds of test hold it to the audit from the beginning. One doctors each row of a story in turn: whatever the whole audit finds must stop the other too. That found two rows left out of the hash, an export's own index and a stream's secret.
The other follows the stories of the ledger, the loss search and the adversary, on books that panic if old history is read. With the few seeds of `make test` all was well. With `-followed` at 300, 60 and 8 they found two bugs:
a pointer's number was read as a length, and a table that the final check fills was never emptied.

Three differences remain. A payment to an unknown number that later becomes a purse is judged, where the whole audit can no longer judge it. A thief's statement about an earlier point needs the audit to begin again. And so does a new release, since its rules may be stricter.

With 300,000 members, one run of each on four cores that other work shared, and without unpacking a backup:

    go test ./internal/report -run - -bench ADay -benchtime 3x -v -payments 10000000

| Payments | History | Checkpoint | From the beginning | Each of three more days |
|---|---|---|---|---|
| 3 million | 449 MiB | 112 MiB | 32 s | 4.3, 4.7, 4.5 s |
| 10 million | 1,435 MiB | 268 MiB | 197 s | 12.3, 11.9, 12.4 s |

In the larger run the live heap, as sampled at collections, grew by 421 MiB from the beginning, and by at most 199 MiB on carrying on.
A payment adds 23 bytes to the checkpoint, which each audit reads and writes whole. So its time still grows with history, but by that copy alone.

## What a first outside test found

It lost no volume under kills, wipes and rot. But `backup refill` reported success while volumes were still lacked, and could not send those that a follower had only in its log. An archive with no copy left raised no alarm,
`archive verify` passed an empty drive, and a new drive was not filled while another was in a safe. Those are fixed. Two things were left as they are:

- **A payroll needs the last 400 days,** where it looks for rows that were paid. It fails before it pays anything. At first it needed the account's first line too.
- **A salvage leaves archived volumes out.** It is one file, whose history cannot come later, so with them it might not fit on the disks that it is to restore.

## Its return

A model that tried the first version as an operator turned it down: memos could be read on three more drives, and an unplugged archive stopped a payroll. It also had two open bugs in webhooks.

| Problem | Options | Chosen |
|---|---|---|
| The copies were plain | age, as for backups: a node could not read it, and it has no random access. A key file on each node: one more secret to lose in a fire. AES-CTR under the pages' own checksums: a CRC can be patched by whoever holds the drive, and a forged line could become a refund's exhibit | AES-GCM by the page, under a key made from the volume's hash and a secret of the hot state. Every backup has that. So does a stolen node, which has recent history anyway |
| `archive verify` has no key | Give it one; or keep a checksum of the encrypted bytes | The checksum. It finds rot, and a node finds forgery |
| A payroll reads 90 days of history, or 400 after a restore | Go on silently, which could pay a row twice; refuse; or keep that much | By default a volume stays for 400 days, and not for 256 volumes. If `keep_volumes` cuts that short, other runs come from the hot state, and the treasurer is asked about payments by hand |
| A quiet shop's last webhook was archived | Know the line by its balance, which dropped a webhook after a rollback | [Screenfuls](age-at-full-size.md) are renewed before a volume leaves, so the line itself is read. The forwarder is unchanged and guesses nothing, which closes both bugs |
| Rules had since learnt to pass over lost volumes | Check at each caller | The store no longer tells the ledger that an archived volume is lacking. A check of the archive's last listing would have missed a drive that is pulled in the middle of a read |

The deep audit's checkpoints stay out. A deep audit is a read of old history: it needs the archive, or a backup.

The first version's tests came back with it. Three needed their set-up changed, and none its demands: offsets in a copy have moved, and a history must be longer than a screenful, or its node have lost that file, before a read needs the archive.

What is left:

- With the archive away, a statement that begins after it takes all archived lines for earlier. A line that was dated in a false future, and is its account's last there, would be in that statement only while the archive is in reach.
- A node on a new disk has no screenfuls of archived lines until the archive is back. Its screens begin with the lines that it has.

## A second outside test

A model that wrote none of this ran two regions of five real nodes, with volumes of 16 KiB and three shared drives in memory, and recorded 16,308 payments.
It filled a drive, damaged, cut short, swapped and unplugged copies, killed nodes two at a time, emptied one, and restored a region with one copy left.

- No volume left while a drive was full or unprepared, or for a damaged copy. No drive showed a memo or a name. Three volumes with no sound copy came back from a backup.
- Each node ran on 2 of 281 closed volumes. Every history matched the record on all five nodes, statements were the same after the restore, and the deep audit held.
- `report region` reads through the archive. While that is away it names the volume and writes nothing, whatever the period, and `--backup` still works.
- With the archive away, a retry of an archived id pays nothing, but cannot have its receipt. A screen had 10 of its 16 lines, where memos were of 110 bytes.
- Copies are mended by the MiB, so damage to different pages of the same MiB in every copy takes a backup.

It found three bugs: [a confirmation that never came](bugs/an-archive-kept-a-region-from-confirming.md), [a check that missed gaps](bugs/a-shared-drive-hid-missing-volumes.md) and [a retry's false reason](bugs/an-old-retry-blamed-a-slow-region.md).
It did not try real drives, slow or hanging shares, the rule of separate devices, power cuts, the follower, webhooks, full-size volumes, or the stay of 400 days.
