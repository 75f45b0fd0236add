# An export passed a relay's lost cancel that no statement counted

- Kind: wrong answer
- State: fixed
- Test: `api.TestAnExportWaitsForADamagedCancelThatIsNewerThanEveryStatement`, `api.TestTheLoadOfARelayThatLacksADamagedCancelFreesNoExport`, `courier.TestARelayKeepsNoExportWhoseCancelIsOverTheQuotaAndNewerThanEveryStatement`, `links.TestAnExportWaitsForItsCancelThatWasLostWithoutATrace`

## How it showed

A developer found it while mending [a ferry that was stopped for good](one-bad-bit-stopped-a-ferrys-exports.md). A relay loaded an export and its cancel before it had the statement that counted the cancel. The cancel was damaged, and the export was paid.
It was the same if such a cancel found the next relay's quota full, and another node had sealed the export.

## What caused it

Only the source's statement said what a lost parcel might have held, and a relay's copy may be older than its cargo. We had called this a limit, since a relay cannot tell a cancel from a thief's junk. But it need not.

## How it was fixed

A relay's file of control is named for its records. If it is damaged, the pair's exports wait until those are sound on the drive, or acknowledged. That needs no level, but [an older program's files have no such name](an-old-relays-damaged-cancel-is-passed.md).

From level 3, a parcel's label also names the cancels that left before it, and the destination waits for them. [The choice](../cancels-first.md) has the other designs.

## What it cost

A new version of the frame, only for parcels with a cancelled export. Couriers see that a parcel has one. Its other payments wait with it if the cancel is lost.
Damage in a relay's control delays that pair's exports until a load supplies it again.
