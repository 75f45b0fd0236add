# Work went on after its caller had hung up

- Kind: load
- State: fixed
- Test: `httpd.TestWorkThatTakesTurnsEndsWhenItsCallerHangsUp`

## How it showed

A model acting as a tester found that a treasurer's previews slowed every payment long after he had hung up. We then read the other routes for the same fault.

## What caused it

Over HTTP/1.1 a hang-up did not end a request's context. And a request whose context had ended was still given a turn whenever a core was idle.
So a registrar's search, for one, ran to its end past both its caller and its deadline.

## How it was fixed

On Linux a hang-up ends the context five seconds later, and an ended context gets no turn. Every route's costly work waits for turns, so all of it stops at its next one.

## What it cost

A client that closes its own half of a connection [looks the same](a-half-closed-client-got-no-receipt.md). So its long requests, such as a backup, end five seconds after that.
