# Levels

## The problem

With one node of five on a newer build, a payment was refused there and paid on the other four. The rules had no version, so each node applied its own.
Regions also upgrade months apart, and a record in a stream can never be withdrawn. The program of e1dfa224 skips a batch with an order that it cannot read, and calls a slice with a
record that it cannot read forged. It stops only at a proposal behind one reserved prefix.

## What was chosen

Two steps, each at one place in a region's history. *Activation* is an entry behind that prefix, and raises the store's format in the same commit. The *switch* is an amendment.
The ledger keeps one row that says where both happened, and rules ask `Activated` or `Switched`. What a program of level 1 could not read is stopped at three places, whatever its kind:

| What | Before its level is in force |
|---|---|
| An order | Rejected as `too_new`. In the log, its whole batch is passed over, as at level 1 |
| An amendment | Rejected, with nothing kept |
| A slice | Early, so couriers bring it again after the amendment |

## How the switch knows that every region has activated

| Option | Why not, or why |
|---|---|
| The trustees' word | Nothing checks it. One region that was missed could read no later amendment, key rotations among them |
| An amendment for each region, with its level in the `reason` | Old programs carry that. But it is again the trustees' word, and costs a signing for each region |
| A field in statements | An old region calls such a statement forged |
| Three nodes' signatures for each region | At some 230 bytes each, 64 KiB would hold about 90 regions |
| **One node's signature for each region, inside the switch** | Chosen. Nodes may stop but do not lie, so one is enough. There is room for about 280 regions, and one signing |

The price is that the word travels as a file, or over the API where that is in reach. Couriers do not carry it.

A ledger can meet the switch without having activated: it was restored from an older backup, or belongs to a region that was added later. To make it wait for an operator would deadlock,
since it must take the amendments that follow the switch before it can run. So the switch activates it. The proposal then goes behind the prefix, and an old node stops.

## Smaller choices

- The activation was first the prefix and the byte 2. An existing test uses just those bytes for a proposal of the future, so it is spelt out in words.
- Only four of 63 table numbers were free. Tables from 63 on now take a second byte.
- A mix of programs is a warning for an hour before it is an alarm, since each restart of a rolling upgrade waits for the region to be healthy.
- A build with uncommitted changes is named by a hash of its program. Two such builds must not pass for one, since a node that disagrees rejoins by itself only among equals.

## Level 3

Fixes had been written into level 2 after its release. Beside a released node the first payment would have given another digest, since the summary had gained a field.
They were found by reading the difference, and then checked by replaying 307 logs that the release recorded.

| Change | What became of it |
|---|---|
| A payroll's part is decided once; a replaced first signature; a retold freeze; a collected debt goes home; a restored home tells of a new purse; a load that lacks a linked key | From the activation. Each writes only records that level 2 reads |
| A region displaces a rival for its id | Only one that was added after the switch. The release founded regions without asking a majority |
| Set-backs of the time, and placeholders | Removed with the reports and rolls that they served |
| A new salt for payrolls' ids | Removed with the archive. It gave one file other ids than the release gives it, so an order in doubt could be paid beside its rerun |

A region or a network may go from level 1 to 3 in one step, which takes both steps at one place in its history.
To stop at 2 on the way would have needed a choice of level in three commands, and a second signing, for a state that nobody wants.

## Level 4

It is opened as level 3 was, but each change of rule now has a name in `charter/gates.go`. With bare levels, finding what level 3 had changed took a search of 92 files.

Before any rule changed, 82d4b407 recorded what it does, in `internal/lab/released`:

| Fixture | Kept | Of | Size |
|---|---|---|---|
| Logs from a founding at level 3 | 280, which run every statement that any runs | 4,927 | 2.2 MB |
| Books of stories that began at level 1 or 2, saved at the switch to 3, with the log from there | 268: each test's, for each region | 658 | 0.6 MB |

Most old stories end before any switch. The recording keeps every secret that a test makes, so the trustees' switch is added to those afterwards.
The books are for the day when the old rules go: no ledger can then make them. Four stories were added, in which a purse of level 1 is idle, or awaits a recall, a thaw or a recovery.
