# An activation that a restore had forgotten still switched the network

- Kind: crash or hang
- State: fixed
- Test: `cli.TestUpgradeScripts`

## How it showed

A region activated and sent its word. It was then restored from an older backup, on the previous release. `upgrade switch` took the old word, though such a region reads neither the switch nor any later amendment.

## What caused it

The word named no history.

## How it was fixed

It names the generation that the region's last restore began, and one from before the last restore is refused.

## What it cost

After a restore, the operator sends the file again.
