# A follower went on under a bare mount point

- Kind: lost data
- State: fixed
- Test: `cli.TestScripts`, in `follower_drive.txtar`

## How it showed

The follower's drive was unmounted under load. It began a new copy on the machine's own disk, logged no warning, and went on answering `copied`. An operator who carried the drive from a fire would have lost all that came since. The new copy could not have shown a rollback either.

## What caused it

A copy that had gone was taken for one that had been deleted, and made again.

## How it was fixed

The follower notes beside its charter that its copy is on a drive. From then on it waits while that path is on its own disk, and does not start.

## What it cost

A few calls of `stat` at each poll.
