# A forwarder exited after an outage with a wrong clock

- Kind: crash or hang
- State: fixed
- Test: `webhook.TestAForwarderEndsOnlyWhenItsKeyIsFinallyRefused`

## How it showed

A tester, which was a model, left two nodes up for six minutes, one with a clock three hours fast. Some of thirty forwarders exited with "the pass has expired", and their shops heard of no later payment.

## What caused it

A node that is not ready judges a pass by its own guess of the time, and a call that runs out of time gives its last problem. Four places each decided whether to exit, and took any `not_now` for the end of the key.

## How it was fixed

All that a forwarder asks goes through `webhook.Persist`. It ends at a final refusal, at an answer that the key has no such account, or at a fault of its own machine. It waits out every other code, even one that it does not know.

## What it cost

A forwarder whose region is fenced, or whose charter is out of date, logs a warning each second where it used to exit.
