# Rules of relays, mended

## A second key's copy

A relay delivered 6,432 of 9,000 payments that all fitted its quota, because a sibling's copy of the oldest had displaced the newest.
We had first called the failing test wrong, and [changed it](changed-tests.md#a-relay-that-was-full). That was a mistake, and the test is back as it was.

A relay sees the same thing in two cases: a quota that is full under the leader's key, and a second key's parcel for some of those records.
If the leader is honest, nothing may be dropped for the copy. If its key is stolen, the copy is the only true cargo. So no choice of victim is right in both, and the copy needs room of its own.

| Option, each judged by reading | Verdict |
|---|---|
| Drop or refuse the copy first | A stolen leader's key keeps all true cargo out |
| The source checks the digests of what is held, and has it sealed again only if one is not its own | A new link protocol, and a new leader knows no digests |
| One more quota for all copies together | A third leader in one backlog displaces records again |
| Charge a stream as its largest lot | **Chosen.** No protocol changes, and the sixteen quotas still bound the disk |

## An old boat

"The next boat is better than a guess" saved a harbour one copy of its cargo, and stopped a pair for good if no boat came. These options were judged by reading:

| Option | Verdict |
|---|---|
| Forget a boat after some days | Boats come weeks apart, so a harbour would stop saying that it is the way |
| Guess once cargo is overdue | That takes half an hour under one leader. A source that is itself switched off between short windows never gets there |
| Always guess | **Chosen.** It removes a rule, and costs one bounded copy |

## Exports behind their cancels

A sample of 16,384 records from each stream had 13,616 of 30,000 cancelled payments made. These options were judged by reading:

| Option | Verdict |
|---|---|
| Never send a cancelled export | The cancel settles it alone. But scattered cancels leave one parcel, and one block at a relay, for each export between them |
| Send no exports until the control fits the sample | One stolen key's junk, or one member's free orders, would keep a pair's exports off every detour |
| Send all the control | **Chosen.** The quota bounds it |

The order had been kept in three places, for links, siblings and drives, and the last of them had a race. It is now kept once, under the spool's lock.

## Exports that a cap holds

Over 900 of 1,000 held exports passed cancels that were on the same drive as their room. These options were judged by reading:

| Option | Verdict |
|---|---|
| Apply a stream's control in order | An unload is several requests at once, to different nodes. And the room may come first, or from an amendment |
| A rule of the ledger: admit nothing while known control is missing | An outcome that was cut off with its window would hold payments for a whole split, whatever cap the trustees set |
| The leader pauses all releases | It needs no level, but one source that trickled its control would hold up every other |
| The leader leaves out that source, while its control keeps coming | **Chosen.** Control that stands still for 30 s has not arrived first |

## Turns in short calls

Keeping the fair queue from call to call is not enough. It charges a parcel when it is sent, and up to 768 KiB may be in flight at a cut. A source could then be charged in every window for a parcel that never arrived.
Going back to the rota as it was before the first parcel with no receipt undoes those charges. It also puts the frame that was cut off first, with no rule of its own.

That was our first version, and a test with calls of 12 KB showed its flaw: a cut also loses receipts. The source whose parcel had arrived then got its turn again.
The rota now goes back to the first parcel that the next call's answer does not list.

That let one parcel hold the link for ever, if it was longer than a call and the peer lost its beginning each time.
We weighed going back only to a parcel that the peer has begun, and did not build it: with calls of one and a half parcels, the same source would be cut off and charged in each.
So a parcel of which the peer has nothing gets its turn back once, and the second time stays charged.

## Why the courier's tests fail on shared cores

Three copies of the tests under the race detector, on four cores, give each about one core for 30 to 50 nodes. Four tests then failed, with elections every few seconds or regions that never formed. All four passed with the cores to themselves.

Two of them failed again under the profiler. The race detector took over 60% of the time, and TLS handshakes 21%, mostly between peers.
A node makes new connections to compare digests, and each second to ask every peer that it does not hear for news. So, by reading, nodes that are starved add to their own load. This is not mended, and the suite still gives these tests cores of their own.
