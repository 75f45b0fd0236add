# Rows that a cap held were called on their way

- Kind: wrong answer
- State: fixed
- Test: `payroll_previews.txtar`, `web.TestAPreviewShowsAFrozenPayeeAndWhatACapHolds`

## How it showed

A model acting as a tester sent 450,000 under a cap of 250,000. 1,334 rows were held, and shown as "on its way". The source was "healthy".

## What caused it

Only `export` and `pending` read what the destination had said, and only the destination had an alarm.

## How it was fixed

Runs, proposals and the console's recent payments say that such a payment is held. The source raises `exports_held`. A treasury's preview estimates the room that is left.

## What it cost

The room is the source's own count, so it is out by what was at sea when the cap was renewed, and by more if a pair's own cap has since been lifted. It is not given under a pair's own cap, or after a restart of the streams.
