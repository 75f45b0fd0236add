# A retry under another deadline confirmed an uncopied freeze

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts/follower`

## How it showed

A developer found it by reading, before any release had it. A freeze whose receipt was withheld got that receipt when it was retried by id with another deadline.

## What caused it

The answer to such a conflict carries the earlier receipt, and did not ask about the follower.

## How it was fixed

It waits as a replay does.

## What it cost

Nothing.
