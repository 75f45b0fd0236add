# A node that had just started told clients that others were absent

- Kind: load
- State: fixed
- Test: `node.TestClientsAreToldWhoIsAbsentOnlyByANodeThatServesWithAMajority`

## How it showed

A tester, which was a model, read `Region-Absent` after each of twenty restarts. For up to 0.6 s it named one or two healthy nodes, which could put off a wallet's hedge for a second. No release had the header.

## What caused it

The node had not yet heard from all of the others.

## How it was fixed

It names nobody until it has served with a majority for two seconds.

## What it cost

Wallets hedge as quickly as ever in those seconds.
