# The follower in the charter

## The problem

`init` made no backup follower, and `status` called such a region healthy. Models acting as testers burnt one on real nodes. After the restore a key that had been reported revoked spent, and one id paid twice.
Where there was a follower, replacing the operator who had allowed it stopped settlement. A follower with a full disk went on calling, so exports stopped with no alarm.

## What was chosen

The charter names each region's follower, and the region waits for it from each lineage's first entry. One row of the ledger holds what an operator must be able to say in a split:
the backup keys, a stand-in, and that the follower is given up. A model drew up the design on paper. The options below were weighed and not built, so they have no figures.

| Option | Verdict |
|---|---|
| The backup keys' public halves in the charter too | The first guess, and wrong. The follower holds the charter, and with them its keeper could add files to the copy. So `init start` gives them to the nodes |
| Only the trustees can name a follower | A region whose follower dies in a split would be unprotected for weeks, with a spare at hand. And the charter can name none between the activation and the switch, which may be months |
| A stand-in outlasts its operator | A thief of her key would read the region for ever. So it ends with her office, and the region goes on with an alarm |
| The activation's entry carries the follower | A restore can activate a ledger with no such entry. So the grant holds until the leader has copied it to the ledger, which leaves no gap either way |
| A follower that was given up returns at its first call | One with a full disk would stop the region again at once. It must first copy the entry that gave it up |
| A region founded with `--no-follower` has no alarm | That choice is soon forgotten. `status --wait` passes over the alarm, since nodes must still be restarted |
| A setting that ends the alarm | Older programs refuse new settings, and the rigs mix programs. They set `ISLANDLINE_NO_FOLLOWER`, which only a rehearsal's node heeds |

## What went

The [sealed grant](the-follower-keeps-its-grant.md) is not used from level 4. The ledger or the charter now outlasts a restore.
Its other job was to show a rollback to before the follower was named. The proof that the follower already holds of its last entry does that, whoever brings it.
That proof left out the entry's hash, and two histories often share a term. From level 4 it covers the hash too. To believe an unproved hash would let a dismissed follower stop the region.

Ancestry, lapse and the seal stay below level 4, in `level3_grants.go` and `level3_seal.go`. They go with that level.

## A follower that gets nowhere

Any claim used to end an absence. Now only one does that goes further than all before it, or that covers all that the node has applied.

## What it costs

- A new region needs a sixth machine and a backup key before it trades with others.
- A restored region confirms no revocation, and sends nothing, until its follower has a new base or is given up.

## What the follower's word now covers

| Hole | What was done | What was not |
|---|---|---|
| A lowered limit, an ended allowance or a withdrawn invitation was confirmed, and a restore took it back | Their receipts wait for the follower. An order does not show whether it lowers, so every limit and allowance waits | The command line does not sign a forgotten limit afresh: it may be a raise, and would undo a lowering since the restore. A confinement does not wait, or plain phones would stop with the follower |
| `recover` took last night's backup though the follower's copy existed | It needs `--follower-lost` if the charter or the backup names a follower | To ask it of every region would have broken scripts for no gain |
| A virtual machine booted from a snapshot believed its mark | With no `generation_file`, the mark is bound to the kernel's id of the boot. It still covers a crash | Dropping the mark would have left the old one to be erased before any `vouch`. A snapshot that is resumed with its memory is still believed |
| `cp -al` of the copy rotted, since `reached.json` is written in place | A note with a second name is replaced, and not written over | Replacing it always would add a sync of the directory to every poll |

## What a tester found

The tester was a model.

| Found | Now |
|---|---|
| The seal was first deleted at every level. So merely to install the program weakened a region of level 3. After a restore onto older homes it refused its follower, with only a warning, or encrypted to a backup key that had been dropped. A rollback to before the grant showed only if the terms differed | The seal is back below level 4, with its tests |
| `ISLANDLINE_NO_FOLLOWER` is also how `--no-follower` is given to a founding, and it ended the alarm of any node that inherited it | A node heeds it only with the setting `rehearsal`, or if its whole region is on loopback |
| `init start` looked for a running region and then founded it. One that opened in between was refused as "already running" | It looks again if the founding fails |
| `recover --rehearse` refused every nightly backup of a region with a follower | A rehearsal needs no `--follower-lost` |
| A thief of an operator's key can have the copy encrypted to his own. Her dismissal used to end the grant, and now left the region healthy with a copy that nobody else could open | The warning `follower_keys_inherited` stands until a serving operator gives the keys. To stop feeding the follower would stop settlement at every retirement again |
| Once the outside check's `revoked-keys` restored from the follower, no scenario had the corrections bring a revocation back | `revoked-abroad` does. The changes to `sites` and `snapshot` were read too: the first is as strict, and the second now tries only the default founding |
| After a restore had forgotten an unconfirmed limit, `resend` said to ask the payee | It says to give it again |
| `revoked-keys` was abandoned at its start, since a closing now waits for a follower that had yet to be started | The check starts the followers with the founding |
