# Webhooks clung to a dead connection

- Kind: crash or hang
- State: fixed
- Test: `webhook.TestAnAttemptThatIsGivenUpLeavesItsConnection`

## How it showed

A model acting as a tester had a router forget the connection to a shop that offers HTTP/2. Every later attempt timed out on it.

## What caused it

Under HTTP/2 a timeout ends the request, and keeps the connection.

## How it was fixed

The forwarder speaks HTTP/1.1. It sends one event at a time, so it loses nothing by that.

## What it cost

A shop must take HTTP/1.1.
