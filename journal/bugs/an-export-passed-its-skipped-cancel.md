# An export passed its own cancel after the peer had skipped both

- Kind: wrong answer
- State: fixed
- Test: `courier.TestAnExportDoesNotPassItsCancelThatFoundNoRoom`, `courier.TestExportsWaitForControlThatAwaitsAStatementAndNotForAForgery`, `courier.TestACallerSendsNoExportsWhileTheirControlRests`

## How it showed

A destination's disks were full, and it turned away an export and then its cancel. When there was room again the export came first, on a link that had stayed up, and the payee was paid.

## What caused it

Each stream rested by itself after a skip. And the destination went on to the exports of a delivery whose control it had just had no room for.

## How it was fixed

Exports rest while their pair's control does, at the source and at a relay. A destination turns a source's exports away until it has the control that it turned away earlier in the same call or request. [A drive is many requests](a-drives-export-passed-its-skipped-cancel.md).
A review found that this left out control that awaits a statement by new keys, and that a forged parcel which had met a fence shut exports out for the rest of the call. Both are mended.

## What it cost

Exports wait for as long as their control does, which is at most ten minutes after there is room.
