# `resend` failed for ever on the recovery of a forgotten account

- Kind: crash or hang
- State: fixed
- Test: `recover_newer_homes.txtar`

## How it showed

A model acting as a tester found it. A restore forgot an account and its recovery. Every `resend` drafted the recovery again and exited 1, and the region refused every draft.

## What caused it

Only a recovery that was carried out let go of the one that was kept.

## How it was fixed

`resend` asks whether the account exists. If not, it says so once, and lets go.

## What it cost

One more read for each forgotten recovery.
