# Keeping exports behind a cancel that is lost

[An export passed a relay's lost cancel](bugs/a-damaged-cancel-that-no-statement-counts-is-passed.md), and we had argued that nothing could be done.
A relay sees only labels, and one stolen key can label junk as control. So it seemed that a relay must let junk stop a pair's payments, or pass some true cancels.

## The options

| Option | Verdict |
|---|---|
| A. A source first sends a statement that counts the pair's control. A relay takes no cargo before it, and calls uncounted control junk | Not built. A model acting as a tester showed, by reading, that it loses cancels which win today |
| B. An export's label names the control that cancels it. That tester proposed it | **Built.** It holds whatever is lost on the way, but only for a cancel made before the parcel was sealed |
| C. Whoever loses a pair's control gives up its exports too, as the spool already did | Built for drives, and [taken out again](#why-d-replaced-c) |
| D. A relay's file has its records' indexes in its name | **Built** for drives. It needs no level |
| E. Never send a cancelled export | [Weighed before](relay-rules.md#exports-behind-their-cancels). It breaks a stream into crumbs |

B was offered as complete, and is not. In the test of a damaged drive, the export is sealed before it is cancelled, so its label is empty. That is the usual order of events at a relay.
D alone misses a file that has gone without a trace, and a quota that is full. So there are both.

## The tester's points against A

| Point | Now |
|---|---|
| A true cancel is called junk if its statement was refused or damaged | No control is dropped for being uncounted |
| A relay's cargo can be newer than the notices that it has just put on the drive | A relay's damaged file is judged by its name |
| With the relay's notices damaged too, an older copy frees the export | Likewise, unless an older release wrote the file |
| A busy pair always has control newer than its statement, so cargo starves | No parcel waits for the usual statement. One is made out of turn, but only for exports that a cap may hold |
| Followers, new leaders and second relays do not know the count | A label travels with its parcel, and the destination checks it against its own ledger after catching up |
| Old releases send no statement first, and a rolled-back source's are ignored | Nothing insists on a statement. Labels begin with the switch to level 3. A parcel whose exports are all known does not wait, so it still exposes a fork |

## Where B differs from the proposal

It would have had every relay, load and unload demand the named control. But a source leaves out what the destination has acknowledged, and a relay may not have that statement. The parcel would be refused for a round trip.
So only the destination insists. A relay refuses a parcel only if it has itself turned the named control away.

A label names only control that goes ahead of it in the same call or load. Otherwise a cancel made during a load would hold up 4,095 other payments for a voyage.
With over 4,096 records of control to search, it names them all, if any of its exports is being cancelled. Reading them for every parcel would be quadratic.

A cancel that awaits a lost volume is never received, so a label leaves out those of acknowledged exports. Until that acknowledgement is back, a drive's parcel that repeats such an export waits.

A thief's label would make his junk "early", and a relay keeps early parcels. So the destination verifies the slice before it says so.

Only such parcels are frames of version 3. An office with an older program calls them too new, and leaves them on the drive. A new kind of frame would have been called damage, and cleared away.

## Why D replaced C

The first fix of damaged drives held exports behind any damage, and [stopped a ferry for good](bugs/one-bad-bit-stopped-a-ferrys-exports.md). We thought that removing the file together with the exports was safe.
But a spool has one writer, and a drive has many. A second relay [wrote the export again](bugs/a-second-relay-freed-a-cancelled-export.md), the source's [own exports went too](bugs/a-relay-deleted-the-sources-sound-exports.md), and [its load no longer mended the drive](bugs/the-sources-load-did-not-mend-a-relays-file.md).

Letting a relay remove the file once a statement's count is aboard would pass an uncounted cancel again. With D nothing need be removed, since the unload can tell when the loss has been made good.
The name is a run of the relay's manifest, which is known before the file is made, so nothing is renamed. Older programs look only for `-via-`, and read such files as before.

If no relay on a ferry's route has the lost records any more, and no statement aboard acknowledges them, the pair's exports wait, and `unload` says so. Junk from a stolen key, with damage to a file that is named for it, can do that for good.
The source's load ends the wait, and so does a fresh drive.

## What is left

From level 4, a parcel no longer waits whole, and a label may name a cancel that follows it: see [Cancels at scale](cancels-at-scale.md).

A cancel that is made after its export has left may lose, as it always could.
Exports that a cap holds have left. They wait for cancels that the destination knows of, and so not for those whose statement was lost or refused, unless later control has come.
Below level 3, there are no labels and no wait under a cap.
A file that an older release wrote [was judged by the newest statement alone](bugs/an-old-relays-damaged-cancel-is-passed.md).
