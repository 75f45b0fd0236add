# An emptied node never started if `relay_through` named a region that had joined later

- Kind: crash or hang
- State: fixed
- Test: `courier.TestACourierOpensBeforeItsLedgerKnowsTheHub`, `cli.unknown_hub.txtar`

## How it showed

A model acting as a tester gave such a node an empty disk. It exited at every start, and said that the name was not in the charter.

## What caused it

The setting was judged by the ledger's charter. On an empty disk that is the founding one, and the node exited before it could copy the ledger.

## How it was fixed

`islandline node` judges the setting by the charter in its home, before it opens anything. The courier takes the hub up once its ledger knows that region.

## What it cost

Nothing.
