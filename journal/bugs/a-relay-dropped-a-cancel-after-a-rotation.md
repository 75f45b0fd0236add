# A relay dropped a cancel that was sealed under new keys

- Kind: wrong answer
- State: fixed
- Test: `courier.TestARelayForwardsNothingOnACallThatBeganBeforeAnAmendment`, `courier.TestARelayKeepsNoExportWhoseCancelNeedsAMissingAmendment`, `api.TestExportsUnderOldKeysWaitForARelaysControlWhoseAmendmentIsMissing`

## How it showed

A tester of boats and relays found it on real processes. A drive held an export, an amendment that changed a key, and the export's cancel. Unloaded at a relay, it paid the payee in 39 rounds of 131,
and always if the amendment was damaged. No money was lost or doubled.

## What caused it

Control under keys that a node does not know yet was taken for junk, while the export under the old keys was sound. The relay forwarded the cancel in the moment before
its link began again with the amendment. A node that was behind its region did not catch up before it judged a parcel to relay.

## How it was fixed

A call forwards nothing once the charter has changed. A relay catches up first, and keeps no exports that come behind control whose keys it lacks.
At the destination, a relay's control that is called forged holds back exports under older keys.

## What it cost

Availability: without the amendment those exports wait. It also let [a stolen key's junk hold older exports back](junk-held-old-exports-on-a-ferry-for-good.md), which has been mended. No format changed.
