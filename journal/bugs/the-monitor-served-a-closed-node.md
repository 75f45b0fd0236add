# The monitor served a closed node

- Kind: wrong answer
- State: fixed
- Test: `server.TestAKeptConnectionDoesNotReadAClosedNode`

## How it showed

A tester, which was a model, had a node open again within its process, as it does when a copy of the ledger does not fit. That took a patched build. A connection that Prometheus would have kept read `ready 0` for ever, and a new one read 1.

## What caused it

Only the monitor's listener was closed with the node. Its connections kept the old node's handler.

## How it was fixed

They are closed too. The API's already were, and the other HTTP servers end only with their process.

## What it cost

A scrape that is under way at that moment fails.
