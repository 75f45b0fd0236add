# An older statement freed an export from its damaged cancel

- Kind: wrong answer
- State: fixed
- Test: `api.TestAnOlderStatementFreesNoExportFromItsSourcesDamagedCancel`

## How it showed

A tester of boats and relays found it on real processes. A source's cancel and its file of notices were both damaged, on a drive that had been to the destination before. The export was paid. No money was lost or doubled.

## What caused it

[The fix for ferries](one-bad-bit-stopped-a-ferrys-exports.md) brought it in. With the source's own statement lost, the unload went by another region's older copy, which counted no cancel.

## How it was fixed

A file that the source wrote is judged only by the statement that the source left, whatever else is damaged. Other copies serve only for a relay's files.

## What it cost

Availability: with both files damaged, the pair's exports on that drive wait until their source loads it again, or it is formatted. No format changed.
