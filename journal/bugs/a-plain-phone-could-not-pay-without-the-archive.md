# A plain phone could not pay without the archive

- Kind: crash or hang
- State: fixed
- Test: `ussd.TestAPhonePaysThoughItsLastReceiptIsInAnArchiveOutOfReach`, `client.TestAnArchiveOutOfReachIsTheAnswerThoughAnotherNodeIsDown`

## How it showed

A tester, which was a model, had a phone's payment archived within the hour, and took the archive away. Every session then ended with "not answering".

## What caused it

The gateway reads the last receipt before any screen, in case a restore has forgotten it. It could not tell an archive that is away from a region that is down, since both are `unavailable`.

## How it was fixed

That answer now says `archived`, and the client prefers it to a dead node's silence. A receipt in the archive has not been forgotten, so the session goes on.

## What it cost

In that hour each screen takes half a second more. If such a payment went abroad and has come back, her last screen does not say so.
