# Webhooks clung to a dead connection

- Kind: crash or hang
- State: fixed
- Test: `webhook.TestAnAttemptThatIsGivenUpLeavesItsConnection`, `webhook.TestAShopThatTakesOnlyHTTP2IsServed`

## How it showed

A model acting as a tester had a router forget the connection to a shop that offers HTTP/2. Every later attempt timed out on it.

## What caused it

Under HTTP/2 a timeout ends the request, and keeps the connection.

## How it was fixed

The forwarder leaves its connection after an attempt that had no answer. At first it spoke only HTTP/1.1, which shut out a shop that takes only HTTP/2.

## What it cost

A handshake after each such attempt.
