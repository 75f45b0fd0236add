# A backup key typed from paper was refused

- Kind: wrong answer
- State: fixed
- Test: `backup.TestAKeyMayBeTypedFromPaper`

## How it showed

A model acting as a tester found it. In small letters, or with a space or a byte order mark, the right key was called no backup key.

## What caused it

The text went to age as it was.

## How it was fixed

It is put in capitals, without those. The key's own checksum still catches a wrong letter.

## What it cost

Nothing.
