# Webhooks departed from their convention in two ways

- Kind: wrong answer
- State: fixed
- Test: `webhook.TestAShopIsLeftAloneForAsLongAsItAsks`, `webhook.TestRetryAfterIsSecondsOrADateAndAtMostAnHour`, `typescript.TestTypeScript`

## How it showed

A model acting as a tester answered 429 with `Retry-After: 20`, and got five more attempts in ten seconds. `verifyWebhook` also rejected a true event whose headers had kept their case.

## What caused it

The forwarder read only the status. The verifier looked for names in lower case, as Node's own server gives them.

## How it was fixed

The forwarder adds the wait that is asked for, up to an hour, to its own pause. The verifier ignores case, and takes a list of signatures.

## What it cost

Later events wait for as long as the shop asked.
