# A volume that had rotted alike on all five nodes stopped `confirm`

- Kind: crash or hang
- State: fixed
- Test: `confirm_rotten.txtar`

## How it showed

[An earlier fix](a-lost-volume-ended-all-corrections.md) left it, and a script on real nodes showed it. `confirm` failed at every run, so nothing could be corrected.

## What caused it

A partial page passed over a volume that was missing, and not over one that was damaged.

## How it was fixed

If no node in reach has a sound copy of the volume, the page passes over its damaged parts, and names the gaps as before. Three nodes must still come to the same page.

## What it cost

Nothing.
