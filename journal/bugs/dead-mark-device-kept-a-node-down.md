# A dead second device kept its node down

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestANodeWhoseMarkDeviceIsDeadStartsAsASuspectAndSaysSo`, `cli.blackout.txtar`

## How it showed

A node whose second device was dead or missing would not start until somebody edited `config.json`. All five devices take the same writes, and may wear out together.

## What caused it

Any failure to open or write the mark was a failure to start.

## How it was fixed

The node starts without the mark, as a suspect in a new run, and raises `mark_unusable`. If the device dies while the node runs, the node stops, and its service starts it so.

## What it cost

Nothing.
