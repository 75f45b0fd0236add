# One bad block on one node stopped every backup

- Kind: crash or hang
- State: fixed
- Test: `node.TestANodeThatKnowsOfDamageSendsABackupElsewhereBeforeItBegins`, `client.TestABackupIsAskedOfEachNodeUntilOneCanGiveIt`

## How it showed

`backup make` failed again and again, while three sound nodes were ready.

## What caused it

The damaged node began to answer, and failed midway. The client saw a node that had answered, and chose it again.

## How it was fixed

A node that knows of damage in anything that the backup needs says busy before it sends a byte, and the client then asks each of the others. The backup that first meets the damage [asks again](a-backup-failed-at-one-corrupt-volume.md).

## What it cost

A region whose five nodes all know of damage gives no backup until one is mended.
