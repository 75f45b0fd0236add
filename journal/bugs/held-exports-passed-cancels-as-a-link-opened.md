# Exports that a cap held passed cancels made just before a link opened

- Kind: wrong answer
- State: fixed
- Test: `links.TestHeldExportsWaitForCancelsThatWereMadeJustBeforeALinkOpened`

## How it showed

It was left over from [an earlier fix](held-exports-passed-cancels-on-the-same-drive.md). In [the simulation of links](../link-simulation.md), an outcome in a call's first parcel made room, and 100 of 4,196 cancelled payments were paid.

## What caused it

The destination waits only for control that it knows of. Statements are made at intervals and sent on request, so one that counted the cancels came after the room.

## How it was fixed

Before control that leaves cancels behind, a source makes a statement and sends it unasked. A relay sends the newest that it has.

## What it cost

One statement out of turn, at most, for each checkpoint whose cancels do not fit its first parcel. A peer may be sent a statement that it has.
