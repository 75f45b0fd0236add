# A region could not be restored without four of its five homes

- Kind: crash or hang
- State: fixed
- Test: `cli.nohomes.txtar`

## How it showed

The runbook asked for four homes that had survived, or had been backed up since their last change of TLS key. A fire that took the machines could leave fewer.

## What caused it

The only way that it gave to name a new node was an amendment submitted to a running region.

## How it was fixed

A restore takes its founders from the homes' charter, and its books begin with all of that charter's amendments. So the trustees can replace any number of nodes offline, before the restore.
That needed no further code. The runbook now gives the steps, and a script follows them with no home left.

## What it cost

One amendment for each new node.
