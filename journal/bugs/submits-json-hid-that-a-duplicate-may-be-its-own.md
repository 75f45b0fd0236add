# `submit --json` hid that a duplicate might be its own

- Kind: wrong answer
- State: fixed
- Test: `cli.TestADuplicateThatMayBeTheCommandsOwnIsMarkedInJSONToo`

## How it showed

A tester of the clients froze three nodes for six seconds. 39 of 120 certificates, each handed in for the first time, were reported just as a true duplicate is.

## What caused it

[The earlier fix](a-certificate-was-called-a-duplicate-of-its-own-copy.md) put the doubt in the command's words, and not in its JSON.

## How it was fixed

The JSON has `repeated`.

## What it cost

Nothing.
