# A drive's export passed its cancel, which had just been skipped

- Kind: wrong answer
- State: fixed
- Test: `api.TestADrivesExportsWaitForItsControlThatWasSkipped`, `api.TestADrivesExportsWaitForItsDamagedControlUntilItIsLoadedAgain`, `api.TestJunkAmongADrivesControlHoldsNoExportBack`

## How it showed

A tester of the clients and connectors found it on real processes. A drive held an export and, among 5,001 control records, its cancel, and then the source changed a key.
`courier unload` skipped the cancel as not vouched for, and paid the export. A full disk, a fence or a damaged file did the same. No money was lost or doubled.

## What caused it

A node remembers the control that it turned away for one request. An unload sends control and exports in different requests, to any of five nodes,
and never looked at what had become of the control. The earlier tests put a whole drive in one request.

## How it was fixed

If any control is skipped or damaged, the unload offers it again a parcel at a time, and leaves on the drive the exports of each pair whose control is
still missing. The source's statement on the drive says whether a damaged or forged piece stood for anything, so junk holds nothing back.
Cargo that is not vouched for now counts as early, and not as forged, so a relay also keeps it and offers it again.

## What it cost

Availability: a pair's exports on a drive wait for its control, which after damage may take another voyage. While a control stream is halted, drives bring none of that pair's
exports, as on a link. A file of control that can never be read or cleared away may hold them back until another drive is used.
Speed: a drive with any bad control has its control sent twice. No format changed.
