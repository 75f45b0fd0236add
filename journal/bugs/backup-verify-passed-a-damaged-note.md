# `backup verify` passed a damaged note

- Kind: wrong answer
- State: fixed
- Test: `backup.TestEveryFlippedBitOfANoteIsFound`, `cli.TestScripts/nightly`

## How it showed

The outside check's `safes`, which a model wrote, flipped a bit in `key-id.json` and in a summary. `backup verify` said "All of it holds".

## What caused it

A restore needs neither note, so nothing read them. But a nightly backup with no key at hand fails without them.

## How it was fixed

`verify` compares every note with what its content would be written as. A note that is absent passes, since older programs wrote none.
The follower's `reached.json` is left to the replay of its log, since it is written in place.

## What it cost

Nothing.
