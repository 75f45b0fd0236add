# A tired operator's review

The claim was that nothing is lost and no answer is wrong, whatever an honest operator does. A reviewer who had written none of the
code read the recovery paths, and then followed the runbook with real processes, carelessly. Each finding was first shown by a
failing script. Names in the table are those of `internal/cli/testdata/scripts`.

## Found and fixed

| The slip | What happened | The cure | Test |
|---|---|---|---|
| The machines given up for lost are switched on again, after a restore on spares | They applied the restore's amendment, went on in its generation, and exported 100.00 that had been spent on the spares | An amendment that names another fence fences these books too | `ghosts`, `TestBooksThatARestoreLeftBehindAreFencedByItsAmendment` |
| A restore waits for a node, and the operator uses the founding's `init found --without` | The region opened empty and unfenced, and its first issue was carried out again | The home remembers that it is restoring | `refound` |
| `init found` on a replacement, while the region is down | It was accepted. Five replacements would have founded an empty region | Only a region's first nodes can found it | `refound` |
| The first machine comes back after a spare stood in for it, and `status` asks for a `vouch` | The operator could truthfully meet the condition given, and a balance of 350.00 became 150.00 | The prompt and the runbook name the spare. A false vouch still loses payments | `spares` |
| `init rejoin` with no lineage, a mistyped one, or swapped disks | It set a good disk aside, even if the stopped region needed it | Nothing is set aside unless the region answers in that lineage | `rejoin` |
| `init rejoin` to mend a home, after a restore and a crash | The right disk was taken for another's, since its store still named the founder's share | The log speaks for such a store | `rejoin` |
| A home from before a rotation | The alarm said to restart the node, which then refused to start | A node without its checkpoint key starts and votes | `oldhome` |
| Salvaging a disk with no log, or with another lineage's store | A backup was made, with no warning | The one warns, and the other is refused | `salvage` |
| Salvaging a disk after step 1 has been run on its node | It was refused, with no way forward | The error gives one | `salvage` |
| Restoring the wrong backup | Nothing said which it was | It prints the lineage and the date | `refound` |
| Handing in a certificate from before a restart | "Already had it", of an export that was never credited | The words are now true of both cases | `ghosts` |
| Auditing a fenced region that has made no statement | It reported a notice that nobody had signed | An empty answer is no notice | `ghosts` |

The runbook was wrong twice more. It said that the region's lineage is the one on the ready nodes, but three spares from one rehearsal
are ready, and the real nodes are shut out. And it had a rehearsal follow the whole of "Losing a whole region", in which the trustees
sign real amendments and orders. That one was found by reading.

The new fence has a price: an amendment that names a fence by mistake stops a living region until the trustees sign two more documents.
So `amend` will not draft one for a region that is answering unfenced, and repeating the one for a lifted fence does nothing
(`TestARestartRepeatedForALiftedFenceDoesNotPutItBack`). The other choice was to leave two histories spending until their streams halt.

## Why the earlier checks missed these

The simulation calls the node's functions, so it never meets the commands' guards, prompts or homes. Its operator also knows the truth,
and vouches only for a sound disk. The scripts took each procedure by itself, and most of these slips use one procedure's step in another.

## What held

A mistyped fence, followed by the right one. Lifting the fence before any correction, which the audit then reports. A restore with full
disks and every clock at 1970. Backups and officers' orders in a full region. Backing up and verifying a fenced region.
The rules for marks, runs and shares, and the corrections, were read and not attacked afresh; no fault was seen in them.

## Closed afterwards

**`audit` exited 0 when a stale statement hid 30.00 that was held twice.** Exiting 5 whenever a statement is stale had been tried,
and then any audit of a region that was trading did so. Nor can one set of statements do better: an import that its source's statement
does not show is either newer than that statement or was never sent. But each check between two regions needs only that the
sender's figures be no older than the receiver's. So `audit` now gathers twice, and holds each first statement to its peers' later ones.
With every operator's key the second look is enough, however busy the regions. With one region's, `--wait` waits for the others'
statements to arrive. Whatever is still not exact exits 5. The tests are `inexact` and `TestALaterStatementTellsTradeFromACreditThatWasNeverSent`.

**Three spares of one rehearsal spoke for the region.** `status` gave their lineage as its own, and a new node took the lineage of
any three peers. The simulation had been kept to two spares while a node was new, which is how it missed this. No count of heads can be
safe, since spares may hold every address, so that rule is gone: a new node waits until it is told. `init join --lineage` tells it.
Demanding that flag was the stricter choice, but would have broken every written procedure. Without it, `init join` takes the lineage
only if all the nodes that answer agree and none is fenced, as a rehearsal's always are. `status` names every lineage that it meets, and
chooses none. The simulation's limit is lifted, and it often starts a new node before telling it. The tests are `outnumbered`
and `TestAnEmptyNodeIsNotCapturedByStraySpares`.

**`init node`, killed after it had written its secrets, could not be run again.** It now finishes a home that has neither a config nor
a charter, and keeps the secrets that it finds. The test is `newhome`.

## Left

- Lost machines that come back take local payments until they hear of the restore. Nothing tells them sooner. The README says so.
- If such machines are the only ones that answer, `status` shows their lineage, and `init join` without `--lineage` takes it. The real
  nodes then shut the newcomer out, and `init rejoin` mends it.
