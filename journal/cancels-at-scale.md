# Cancels at scale

A model acting as a tester found three faults around cancels in 0.3, with throw-away drills. Two came from [our own fixes](cancels-first.md).

| Trigger, with 200,000 stranded exports | Its figures, one run each |
|---|---|
| A load while members cancel | 49 parcels in 0.14 s at rest, 519 in 1.7 s at 1,000 a second, 5,445 in 9.3 s at 3,000 |
| 1,000 cancels, whose parcel is lost | Nothing credited |
| 8,000 lone cancels a second on four cores | Others' payments had a p99 of 2,366 ms, against 85 ms beside as many payments |

They are now `drill crumbs` and `drill rush`. Our figures below are single runs on a host that was several times overloaded. Trust the counts, and take the times as rough.

## A load keeps its parcels whole

A load left behind each export that was cancelled meanwhile, and so ended a parcel there.

| Option | Verdict |
|---|---|
| Ignore cancels once the load has begun | That was [a bug](bugs/a-waiting-load-left-a-cancel-behind.md) |
| Stop a parcel's stream at the first late cancel | One member could keep a pair's exports off every boat |
| Name late cancels on the label, and write them after the exports | **Built.** It needs no new format. It replaces both leaving exports behind and signing up to three times |

| `drill crumbs` | Cores | At rest | Under 3,000 cancels a second | Parcels of exports |
|---|---|---|---|---|
| Before | 4 | 0.24 s | 34.4 s | 16,961 |
| Whole parcels | 4 | 0.28 s | 7.5 s | 49 |
| The same, at half the size | 4 | 0.13 s | 0.48 s | 25, as at rest |
| With one read barrier for 16 parcels | 12 | 0.25 s | 0.61 s | 49 |

In the third run 189 ms went on read barriers, one for each parcel, and 115 ms on marking and sealing, against 9 and 32 at rest. A barrier takes as long as a payment, which we take to explain the second run.
So sixteen parcels now share one. We did not measure that by itself. A cancel that is answered while those sixteen are being written is still on the drive, and loses only if its own parcel is lost too.
What remains is mostly finding the marks, which reads up to 4,096 rows for each parcel.

## A lost cancel holds only its export

| Option | Verdict |
|---|---|
| The parcel carries its cancels, with proofs | They are scattered through the control, so each needs its own proof of about 600 bytes |
| The parcel says which exports are cancelled, and the destination refuses them | One node's stolen key could then refuse any payment, which takes three today |
| The ledger takes the whole slice, and has the marked exports wait as under a cap | A new rule of the ledger, and a false mark would hold a payment for good |
| The parcel marks them, and the destination imports the runs between | **Built,** from level 4. A false mark delays one export until it is sent again |
| Keep an early parcel until its control comes | **Built,** for parcels without marks. It reuses the relay's spool and its quotas |

The marks are inside the seal. So relays learn no more than before, and an office or a relay of 0.3 carries such a parcel as it is. A marked export is not kept, since its cancel settles it alone.

With 30,000 cancels and the first 4,096 lost, `drill crumbs` credited none before, and now all 170,000. That unload takes 5 to 6 s, since each run is a slice of its own.
The next load has the holes too, in at most one parcel for each 129 exports.

A kept parcel could repeat [an old bug](bugs/held-exports-passed-cancels-on-the-same-drive.md): the control that it names may come just ahead of a later cancel in the same delivery.
So it waits for all the control that its source is known to have written. It needs no patience, since the source sends it again anyway.

On a real drive, control is damaged more often than it vanishes, and the office then held all of the pair's exports. From level 4 a load's labels name all the control that goes with them.
The office lets a parcel go if its label reaches the end of the damage. Parcels from an earlier load still wait, since they know nothing of those cancels.

## Lone cancels yield

| `drill rush --scale 0.4 --rate 8000`, on four cores | Drained in | Others' p99 |
|---|---|---|
| Before | 34.3 s | 4,465 ms |
| Cheaper roots, and each lone cancel counts as a heavy request | 31.5 s | 2,280 ms |
| Cheaper roots, and lone cancels enter the window together: **built** | 24.6 s | 1,369 ms |
| The same, under the profiler | 32.8 s | 2,547 ms |
| Payments in place of the cancels | 15.4 s | 1,722 ms |
| On eight cores, before | 17.4 s | 6,937 ms |
| On eight cores, as built | 16.6 s | 424 ms |

The row of payments shows that those four cores could not carry the load at all, so we did not reach the tester's 85 ms with either kind of order. The drill itself took about half of them, by subtraction.
The design that lost, in 10d46141, checked each signature alone, and made a proposal of each cancel.

The bulk lane was weighed by reading. It paces entries, eight a second when pressed, so a member's one cancel would wait seconds behind a flood.

## A cheaper root

A cancel names the root at its export. That took a scan of up to 31 rows, and their hashes.

| Option | Verdict |
|---|---|
| Store the root with each export | 32 bytes and a dozen hashes for every export, though few are cancelled, and a new format |
| Remember the hashes of the leaves last made or read | **Built.** 262,144 of them, in 9 MiB at most |

`go test ./internal/store -run xxx -bench ScatteredCancels -benchtime 80000x`, alternately: 69.9 and 57.9 µs before, 34.5 and 30.6 after. Its 200,000 exports all fit.
After a restart, or in a backlog of millions, most cancels cost what they did. So a cancel still weighs 48.

## A second reading

Another model read these changes, and tried them with the commands of the manual on three regions of real nodes. Each run had 9,000 exports, and 200 to 2,000 cancels.
Control was removed or damaged, the drive went through a third region, a leader was killed, and old drives were unloaded again. At levels 3 and 4 every balance ended right, and the audit was exact.

It found three faults by reading. None had been released.

| Fault | Fix |
|---|---|
| Fourteen payers' batches could fill all the room that a lone cancel or refund might take, so it was answered busy | They may take half of the room that batches leave |
| A kept parcel was read from disk five times a second, for as long as it waited for a late cancel or a halt | It is tried when more of its pair has come, and once a minute |
| If one run of a marked parcel was skipped, the unload did not count those that had been paid | It does |

A parcel's runs are imported one after another. With every other export of a parcel marked, an unload took 17.7 s, in one run that included a leader's death. Sixteen now go side by side.

## Marks from one reading

A load now reads a pair's unsettled control once, and marks every parcel from that. These are one run each of `drill crumbs`, on four busy cores, so compare along a row.

| | Load at rest, s | Under 3,000 cancels a second | With 30,000 cancels | Unload without the first 4,096 |
|---|---|---|---|---|
| Before | 0.22 | 0.55 | 0.53 | 3.8 |
| After | 0.12 | 0.23 | 0.20 | 2.1 |

So a load under cancels still takes nearly twice as long as at rest. It has more to do: several read barriers that each wait for a busy round, and a second signing for the late cancels. We did not time those apart.
Each run of a marked parcel still weighs 512 for its checkpoint, so eight fill an entry.
