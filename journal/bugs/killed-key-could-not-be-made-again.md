# A key whose making was killed could not be made again

- Kind: crash or hang
- State: fixed
- Test: `home.TestTheMakingOfAKeyMayBeCutAtAnyStep`, `home.TestTheMakingOfAnAuthorityMayBeCutAtAnyStep`

## How it showed

`enrol` was killed between making its key's file and writing it. It could not be repeated, and every command that looked among the
keys failed.

## What caused it

The file was made under its final name, and an empty one was taken for a key.

## How it was fixed

A file gets its content before its name, and an empty one counts as absent. A repeat also finishes a key's public half, and an
authority's certificate.

## What it cost

Nothing.
