# `resend` froze a thawed account

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts/thaw_after_doubt`

## How it showed

A model acting as a tester let a freeze time out, thawed the account from the same office, and restored the region. `resend` froze it again.

## What caused it

[Repeating an unanswered freeze](resend-did-not-repeat-an-unanswered-freeze.md) took it from the outbox, where no thaw ended it.

## How it was fixed

A new thaw takes that account's freezes out of the outbox.

## What it cost

A thaw from another office, or under `--id`, does not. The account is then frozen again, and needs another thaw.
