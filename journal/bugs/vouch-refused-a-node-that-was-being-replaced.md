# `vouch` refused a node that was being replaced

- Kind: crash or hang
- State: fixed
- Test: `cli.vouchleaver.txtar`

## How it showed

After a power cut `status` asked for a vouch for three nodes, and `vouch` said that the region had no such node as the third.

## What caused it

It looked only in the newest charter. A node that an amendment has dropped votes until its successor has caught up.

## How it was fixed

It finds the node in the last charter that listed it.

## What it cost

Nothing.
