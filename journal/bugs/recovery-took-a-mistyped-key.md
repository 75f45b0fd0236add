# A recovery took a mistyped key

- Kind: wrong answer
- State: fixed
- Test: `cli.arguments.txtar`

## How it showed

A registrar typed a member's new key from her screen with one wrong digit. The recovery replaced all her keys with one that nobody
held.

## What caused it

A key has no redundancy, and the wallet's check code is only its first quarter.

## How it was fixed

The wallet and `key list` show a checksum of the whole key, and `account recover` needs it with a key in hexadecimal.

## What it cost

A registrar types eight more digits.
