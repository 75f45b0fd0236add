# Running it: the founding, the outbox and restores

> **Since this was written:** a founding or a restore begins a [lineage](lineages.md), and a node keeps one mark.
> Salvage and the fence's number have [changed](recovery.md), and the charter is known by [its fingerprint](root-of-trust.md).

These were settled by argument and by following the runbook on real processes. None was a matter of speed, so
there are no figures, and the alternatives were not built.

## One roll for every change to the charter

Founding a network, replacing a node, rotating keys, changing an officer and adding a region could each have had
a command with its own flags. All of them make a region's entry match some public files, so there is one
directory of those, the roll, and one command, `amend`, that drafts whatever differs. A signer is shown the
difference as recomputed from the bytes to be signed, never the drafter's summary.

`amend --restart` at first read the roll as well. In a disaster that could slip an unrelated change into the
amendment, so it takes only a region's name.

## Founding cannot be repeated

A node with an empty disk cannot tell its first day from a wiped disk. So `node` never founds; only `init found`
does, and it leaves a mark beside the keys rather than in the data. To lose the mark is to lose the keys, and
with them the node's place in the charter. A node that joined by catching up writes the same mark. As a last
guard against a home restored from before the founding, the command refuses while any peer reports a leader.

The default for the run directory was going to be inside the home. But a home is what gets copied and rolled
back, and a mark that is rolled back with its disk vouches for it. There is now no default on disk: without a
runtime directory the node warns, and needs three others to restart.

## The outbox

`pay` saves the signed order before sending it. The danger is less the crash than the person who then runs the
same command again, with a fresh id. Three answers were weighed:

| When an unanswered order differs only in its id | |
|---|---|
| Send the new one | Pays twice |
| Quietly reuse the old id | Swallows a second payment that was meant |
| Send nothing, and say how to learn the first one's answer | Chosen |

A file lock tells an abandoned order from one that another command is sending, so that equal payments in
parallel stay separate. The first version wrote the file and then locked it, which left a moment in which it
looked abandoned. It now locks first.

"Busy" speaks only for one attempt. If the order was already in the outbox, the command says "unknown" instead.
Dates in flags are never relative, since `--deliver-by 3d` would make each retry a different order.

## What following the runbook found

- A region added by amendment could not start: its new ledger began from the founding charter, which does not
  name it. Letting each node apply all the amendments that it holds would have made replicas differ, since
  homes hold different numbers. Each applies them up to the one that adds the region, and the rest go through
  the log.
- Found while writing the procedure: five nodes restore a backup apart, so the fence was given the time zero, and a reconciliation that "names its
  fence" named every fence. After a second restore of the same backup, the first reconciliation would have
  lifted it. The fence now takes its time from the new log.
- A node that is not restarted between `rotate` and the amendment would stop signing in silence. It now raises
  `key_missing`.
- A restored region began a new log at index 1, over books that no log explained. A node emptied afterwards
  replayed that log onto nothing, and said that a member who held 1,000 held 0. Marking the log as trimmed would
  have cured that node, but not one restored from a backup of the lost log, whose index meant something else. So
  the new log begins at the next multiple of 2⁴⁰, and everything older is simply behind.
- The runbook said that a surviving disk knows more than the backup, and gave no way to use it. `backup salvage`
  turns it into one, so that there is still only one way to found a region again.
- Paused links were a file on each node, so a node that was down at the time reopened them when it came to lead.
  They are now a row in the books. Having the nodes compare files would have been a second, worse, consensus.

## By hand

Replacing a node, adding a region, restoring one, reconciling a fork and interrupting a drive's load were each done by
hand, typing what the runbook says. No money went astray. What tripped:

- Five disks rolled back under marks that survived. Each node said that it waited for the others, and the runbook did not
  say that none would come. The way out is `backup salvage` and a whole-region restore.
- A restore's first step was `init join` with the newest charter, which demanded the certificate again.
- `amend --restart` without `--fence` drafted, in silence, an amendment that could not lift the fence. The signers are now told.
- `verify` showed a statement, which is the evidence of most forks, as a hash.
- An export held by its destination's cap was "waiting for the next link or boat". The source is not told which exports are
  held, only how many, so the words now claim no more than it knows: "waiting to hear from holm". Later it turned out that it can
  work out which, with no change of format: see `View.Held`. The payer is now told, and advised that it can be cancelled.

## Under systemd

The runbook was followed in a Debian 12 made by `debootstrap` and booted by `systemd-nspawn --private-network -b`, with one
node under the unit and four beside it. The sandbox (exposure 1.4 by `systemd-analyze`) needed no loosening. A leader's stop
took 48 ms, handing over on the way. With two others down the node came back on its mark in `/run`, after a restart and after
a kill; with that removed it waited. What tripped:

- The runbook never gave the second device to the service's user, so the first start failed.
- With that device unmounted, the mark would go to the mount point, on the data's own disk, and roll back with it. A node now
  refuses that. Carrying on without the mark was the other choice, but the device would come back holding a stale one.
- `rotate && systemctl restart` needs root, and as root it left keys that the node could not read. Root is now turned away from
  another user's home.
- There was no watchdog. The one added asks only whether consensus's lock can be taken, since a node may rightly wait days for
  its peers or minutes for a snapshot. A frozen process was restarted after 54 s; a stuck disk alone would not trip it.

It was tried again in the same way once the node had begun to execute itself afresh for its timer slack, and the unit needed no change.
`@system-service` has `prctl`, `execve` and `sched_setattr`, and the process keeps its id, so readiness and the watchdog still count: it was left for
75 s. Every thread had the slack and the short turn, under the filter, also after a restart and a kill with two others down.

The container file has not been built, for want of a container engine.
