# A purse's forwarder exited if it started before the nodes

- Kind: crash or hang
- State: fixed
- Test: `cli.TestScripts/webhooks_before_the_nodes`

## How it showed

A tester, which was a model, started a purse's forwarder 35 seconds before the nodes. It exited 4.

## What caused it

To find a purse takes a question to the region, which was asked once, before the loop that waits.

## How it was fixed

That question goes through `webhook.Persist` too. Each try first closes the clients that the last one opened, so that a long outage takes no memory.

## What it cost

Nothing.
