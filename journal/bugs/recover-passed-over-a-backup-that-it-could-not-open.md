# `recover` passed over a later backup that it could not open

- Kind: wrong answer
- State: fixed
- Test: `recover_newer_homes.txtar`

## How it showed

A model acting as a tester found it. After the reopening, `recover` was given a later backup and not its key, and exited 0.

## What caused it

Once the fence was lifted it ignored any failure to read the backup, so that the corrections would need no key.

## How it was fixed

That exception is gone.

## What it cost

The office needs the backup's key at every run.
