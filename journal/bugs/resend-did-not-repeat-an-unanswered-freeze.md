# `resend` did not repeat an unanswered freeze after a restore

- Kind: lost data
- State: fixed
- Test: `cli.TestScripts/follower`

## How it showed

A model acting as a tester found it. A freeze timed out, and the region was restored. `resend` said to ask the payee, and the account stayed open.

## What caused it

Only orders known to have been applied were given again. The outbox treated all of its own as payments.

## How it was fixed

A revocation, freeze or recovery that is answered `before_restore` moves from the outbox to `uncopied/`, and is given again as those are.

## What it cost

A freeze that never arrived is given too.
