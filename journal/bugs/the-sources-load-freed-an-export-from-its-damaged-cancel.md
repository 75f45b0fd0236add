# The source's load freed an export from its damaged cancel

- Kind: wrong answer
- State: fixed
- Test: `api.TestTheSourcesLoadFreesNoExportWithoutItsCancel`

## How it showed

A tester of boats and relays found it on real processes. A cancel was damaged on a drive. Its source's `load --new`, or a load for another region, cleared the file away
and did not write the cancel again. The next unload paid the export. No money was lost or doubled.

## What caused it

[The rule for the destination's load](a-load-freed-an-export-from-its-damaged-cancel.md) did not bind the source's, which cleared away before it wrote anything.

## How it was fixed

Both loads keep damaged control while its pair has exports on the drive. The source clears it away afterwards, if all of the pair's unsettled control is on the drive again. `--new` leaves none of that control out.

## What it cost

Availability: those exports wait for a load for their destination. The damaged file keeps its room until then, so a drive that is quite full may have to be formatted and loaded afresh. No format changed.
