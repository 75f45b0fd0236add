# A killed rotation kept retired secrets for ever

- Kind: security
- State: fixed
- Test: `home.TestAKilledRotationLeavesNoCopyOfARetiredSecret`, `durable.TestWhatACutLeftGivesWayToTheNextWrite`

## How it showed

`rotate` was killed before its rename. Long after the secrets were retired, a hidden file in the home still held them.

## What caused it

Nothing ever removed a partial file.

## How it was fixed

A writer locks its partial file. Each write, and each edit of a node's secrets, first deletes the partial files that nobody has
locked.

## What it cost

Nothing.
