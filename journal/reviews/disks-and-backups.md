# Review: failing disks, repair and backups

An independent review, as a tired operator with failing hardware. It asked what each remedy does when the disk that it is run on has a second fault.

## Found

- [A salvage dropped a whole log for one bad record.](../bugs/a-salvage-dropped-a-whole-log-for-one-bad-record.md) Fixed.
- [Rot in old history stopped a salvage,](../bugs/rot-in-old-history-stopped-a-salvage.md) and `backup verify` turned the operator away from a file that restores. Fixed.
- [A copy kept the volumes of another history.](../bugs/a-copy-kept-the-volumes-of-another-history.md) Fixed.
- [A restore with the log discarded another history.](../bugs/a-restore-with-the-log-discarded-another-history.md) Fixed.
- [A rotten node gave up another history.](../bugs/a-rotten-node-gave-up-another-history.md) Fixed, but for [when nothing is left to compare](../bugs/a-rotten-node-gave-up-a-log-that-nobody-could-check.md), which was fixed later.
- [An interrupted restore left a second ledger on the disk.](../bugs/an-interrupted-restore-left-a-ledger-on-the-disk.md) Fixed.

## What held, by reading alone

- **Marks.** A mark that stands in for rotten writes, one that is left behind, a lost node's mark, and the order of `--mark-erased` and `vouch`. Likewise `excuse` and `dismiss`.
- **Patches,** beside an install, a volume that closes, and a peer that differs: the digest or the store's lock refuses each.
- **The directory of backups.** An interrupted run, a deleted state, another key, another lineage, and pruning. No backup was found that verifies and does not restore.
- **The choice among salvaged disks,** by term and then entry.

## Left as it is, and only reasoned

- A salvage does not read the mark, so it gives no warning if just the log's last write has rotted.
- A kept ledger lacks the entries that its node did not know to be committed.
- If no disk and no backup has some closed volume, the region pays, but can make no backup.
- A corrupt store beside a log with a gap since last night gives only last night's backup.
