# The simulation blamed a node for refusing to back up a rotten file

- Kind: weak check
- State: fixed
- Test: `sim.TestEveryPromiseHoldsOnFixedAndFreshSeeds`

## How it showed
Seed 15149922200818260565 failed at bb4ec29 with "making a backup: a file does not match its hash".

## What caused it
The simulation made an id file rot, and a quarter of a second later asked that very node for a backup to rehearse a restore with.
The node had not mended the file yet, and rightly refused. The simulation's other backups already passed over such a node.

## How it was fixed
The rehearsal passes over it too. With that change alone the seed passes at bb4ec29.

## What it cost
Nothing.
