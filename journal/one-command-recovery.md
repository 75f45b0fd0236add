# Recovery by one command

## The problem

At e1dfa224 a burnt region took 46 steps and three rounds of trustees' signatures to reopen: the restart, the corrections and the lift.

## What was chosen

`islandline recover` keeps no state. Each run reads a folder and the nodes, does what it can, and says what it needs. A log of finished steps would be wrong
as soon as an operator took one by hand, or a machine was wiped again.

**One signing.** The restart and the lift depend only on the fence's number, so both are drafted at once, in one file. They stay two ordinary documents, and no rule of the ledger changed.
The corrections cannot be in that file: other regions confirm only once they have the restart. So they may follow the reopening. That is safe for the supply, since a shortfall is now a debt.

**`--reopen`.** With the lift signed in advance, nobody would be left to check that the revocations had been given again. So it waits for the operator's word.

**`--set-aside`.** A disk that survives may know more than the backup, and a restore rewrites the home's lineage, which a salvage needs. So the command stops at any ledger that it did not just write.

**History comes last.** Members need none of it to pay. The office sends it in turns of two seconds, between its looks at the folder.

## Not built

| Option | Why not |
|---|---|
| One signing even when the homes are lost | New nodes cannot meet until the trustees name them, and the fence's number is drawn when they meet. Drawing it beforehand would let one signed file reopen two restores |
| Keeping the homes in the backup | Whoever had its key could then sign checkpoints, and so mint money |
| Confirmations as cargo, sealed to the nodes | It needs a new kind of frame, a spool that follows the leader, and quotas at relays, for files that only an office reads. As letters between offices they need no change to links. The price is that no relay carries them |
| Putting a confirmation on every drive after a restart | Each reads all the closed trade of a pair. A request that lapses in 45 days ends that by itself |

## The bugs that stay stuck

Four open bugs stop a region only when three or more nodes are dead or damaged at once. `cli.TestRecoverReopensARegionThatThreeOrMoreDamagedNodesHaveStopped` stops real nodes in each way,
and `recover` reopens them with the last payment. None needed a new way of repair.

| Stopped by | Recovered from |
|---|---|
| [Rot in the last payment, in all five logs](bugs/rot-at-the-end-of-all-five-logs-stops-the-region.md) | The follower |
| [Five stores that cannot start](bugs/stores-that-cannot-start-do-not-mend-each-other.md) | The follower |
| [Ruined headers in three logs](bugs/ruined-headers-in-three-logs-stop-the-region.md) | The follower |
| [Two disks lost before a successor votes](bugs/two-disks-lost-before-a-successor-votes.md) | A salvaged disk, with no backup |

The scripts do the same kind of damage as the bugs' own tests, but more bluntly, since real processes cannot be stopped between two chosen writes.

## Figures

`drill fire --survivors --payments 3000000 --for 10s`: 300,000 accounts and 4,000 payments a second, on one quiet 32-core machine, with all five restores on one disk. Three runs at the commit "drill: test sites in a network of their own", and the checker passed each.

| | Runs |
|---|---|
| `backup_lag_p99_ms` | 134, 129, 137 |
| `lost_payments`, each told `before_restore` | 31, 24, 31 |
| `lost_window_ms` | 6.2, 0.3, 4.9 |
| `restored_s` | 4.7, 5.3, 5.6 |
| `reopened_s` | 11.8, 10.6, 10.5 |
| `corrected_s`, which includes the survivors' part and a deep audit in each round | 83, 101, 79 |
| `survivors_took`, of 100 offered. None was credited | 100, 100, 100 |
| `survivors_stopped_ms` | 18, 26, 23 |

The lag is far longer than what was lost. It is timed at any node, and four of the five hear of the follower's progress only every 100 ms.

### At 100 million payments

One run of `drill fire --payments 100000000 --no-pin` at 06ddda5e, on a busy machine. Five ledgers of 17 GB did not fit on its disk, so they were in memory, and only the follower's copy was on disk.
**A member paid 30 s after the fire,** against a target of 300. Reopening reads the accounts and the files of used ids, and no closed volume. Sending the nodes their history took four more minutes.

**The run does not count.** Drafting the corrections unpacks the whole backup in `TMPDIR`. That nearly filled the disk, so we stopped it, and there is no audit, no verdict and no figure for the lag.

A first try saved room by replacing the nodes' identical volumes with hard links. Four nodes stopped at once, rightly, since a file had been replaced under them.
