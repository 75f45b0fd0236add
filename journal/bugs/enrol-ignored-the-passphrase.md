# `enrol` ignored the passphrase

- Kind: security
- State: fixed
- Test: `enrol_passphrase.txtar`

## How it showed

A model acting as a tester ran `enrol --passphrase-file`, and spent with a copy of the key's file.

## What caused it

The flag is global, and `enrol` never read it.

## How it was fixed

`enrol` locks the new key with it, and refuses a key of that name which is already there in the clear.

## What it cost

Nothing.
