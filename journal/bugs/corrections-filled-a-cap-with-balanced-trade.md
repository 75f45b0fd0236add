# Corrections filled a cap though the forgotten trade was balanced

- Kind: crash or hang
- State: fixed
- Test: `audit.TestForgottenTradeCountsNetUnderTheChartersCap`

## How it showed

A model acting as a tester found it. Under a cap of 30.00, a restore forgot 49.00 each way. After the corrections, every import waited until the trustees renewed the cap.

## What caused it

[Corrections counted what they credited](a-restore-doubles-the-charters-cap.md), and not what they charged. We thought that room must not rest on the peer's word, but every delivery does.

## How it was fixed

A charge for a forgotten delivery offsets forgotten credits. It never takes the count below the backup's, since the deep audit counts no correction.

A correction has no date. So a charge offsets nothing if the cap was renewed after the backup, since the delivery may belong to the count before. Nor does it after a rollback, whose books cannot tell when they first heard a renewal.

## What it cost

In those two cases the count may still be too high until the next renewal. A peer's row has two more fields during a recovery, from level 3.
