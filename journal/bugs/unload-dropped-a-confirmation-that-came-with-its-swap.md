# An unload dropped a confirmation that came with its swap

- Kind: crash or hang
- State: fixed
- Test: `cli.TestScripts/confirmation_with_swap`

## How it showed

A tester, which was a model, found it. A boat brought a peer's confirmation, and the swap or rotation whose keys had signed it.
`unload` said that the letter was not taken, and the corrections waited for another voyage.

## What caused it

The nodes took the drive's notices, but the office verified the letter by its own older charter.

## How it was fixed

The office asks its nodes for the charter before it reads a confirmation, as it did before it wrote one. If they do not answer and
the letter fails, it says to unload again.

## What it cost

One request for each confirmation on a drive.
