# A grant had no room for two backup keys

- Kind: crash or hang
- State: fixed
- Test: `follower_grant.txtar`

## How it showed

A model acting as a tester found it. With two keys in `backup.pub`, `backup allow` was always refused as too large.

## What caused it

The route took 4 KiB, and each key is nearly 2 KB.

## How it was fixed

It takes 64 KiB.

## What it cost

Nothing.
