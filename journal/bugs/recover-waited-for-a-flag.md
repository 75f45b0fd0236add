# `recover --wait` waited for a flag that it had not been given

- Kind: crash or hang
- State: fixed
- Test: `recover_ends.txtar`

## How it showed

A model acting as a tester found it. It asked for `--destroyed` or `--unaccounted`, and did not exit. It did the same for want of `--reopen`.

## What caused it

It waited for every need alike.

## How it was fixed

It exits 6 at a need that only another flag can meet.

## What it cost

A run without `--reopen` no longer stays until a second run lifts the fence.
