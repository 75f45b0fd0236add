# A relay was given exports without their cancels

- Kind: wrong answer
- State: fixed
- Test: `courier.TestASourcesSampleHasTheCancelsOfItsExports`, `courier.TestARelaysSampleHasTheCancelsOfItsExports`, `courier.TestALinksExportWaitsAtARelayForItsOwnKeysControlThatFoundNoRoom`, `spool.TestExportsLeaveAHoldBehindTheirControlOrNotAtAll`

## How it showed

A model acting as a tester cancelled 30,000 payments before any could leave. The region's first window reached only a relay, and 13,616 were paid. The books stayed right.

## What caused it

A relay that is only being tried got the oldest 16,384 records of each stream. The cancels of those exports could lie beyond that in their own stream.

Reading for the same mistake gave four more ways:

- On a link, a relay kept exports that were in flight behind control for which it had no room, unless a statement counted that control.
- A relay that was loading a drive wrote exports that had come meanwhile, and not their control.
- A relay dropped control that it could not read, or that nobody could open, and passed the exports on.
- A source looked for a parcel's cancels only in the first run of control that its peer lacked.

## How it was fixed

A sample limits only exports. The spool itself hands out a pair's control before its exports, for links, drives and new leaders alike, and drops the exports if it loses the control.
A relay remembers refused control on a link as on a drive. A source looks through all its uncertified control; that last change has no test of its own.

## What it cost

A relay that is being tried may be sent all the control that waits, within its quota. Exports that are dropped with lost control wait for their source's next call.
