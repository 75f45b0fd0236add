# A forwarder of webhooks exited while its purse was in doubt

- Kind: crash or hang
- State: fixed
- Test: `webhook.TestAForwarderOutwaitsItsPursesDoubt`

## How it showed

Two testers, which were models, cured a trader's home of stolen keys while she forwarded her purse's lines. The forwarder exited 6 within a minute, and her shop heard of no later payment.

## What caused it

It took every answer but `busy` and `unknown` for a revoked key, and `in_doubt` is `not_now`.

## How it was fixed

It warns and waits while the purse is in doubt. If home then leaves her key out, it exits as at a revocation.

## What it cost

Nothing.
