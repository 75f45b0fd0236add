# A backup that follows the log

## The problem

At e1dfa224 a fire lost every local payment since the last nightly backup, and brought back a frozen account.

## What was chosen

A sixth machine polls one node for committed entries, and takes a *base*, an ordinary backup, each day. A restore replays the log onto the newest base.

| Choice | Why | Instead of |
|---|---|---|
| Nothing waits for it | A region must pay and export while the sixth machine is down | Making it a witness to every checkpoint, which would close the rollback that shows no outage, and stop exports whenever it is away. [That was built later](waiting-for-the-follower.md) |
| The nodes encrypt | The follower then holds no key that reads | Encrypting on arrival |
| One age file wraps a key for many runs | An age header is eight times the size of a payment | An age file for each run |
| The log is trimmed regardless of it | A dead follower must not fill the nodes' disks. One that is outrun takes a base | A hold on trimming |
| Its grant and contradictions are gossiped, and kept in the homes | They must outlast a rollback of the ledger, and work at level 1 | Rows in the ledger |

None of the other options was built, so there are no figures for them.

A log with a gap stops a restore, since going on would forget payments without anyone having chosen to. `--until-damage` is that choice.

[An independent trial](reviews/backup-follower.md) found three bugs.

## Bases and checks

The follower keeps two bases, and the log since the older. It takes a new base each day, after 256 MiB of log, when it has been away for longer than the nodes' logs reach,
and when the region gets back volumes that the last base lacked. It checks every byte as it comes, its log again when it starts, and each volume and id file at every seventh base.
What is corrupt is fetched again. Its key can fetch the encrypted copy and report a contradiction, and nothing else. `islandline_backup_lag_seconds` says how far behind it is.
