# An empty mount point passed for a drive once it had been loaded

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts`, `cli.TestAMountPointThatFillsIsNotSaidToBeFitToSail`

## How it showed

A tester of the clients loaded an empty mount point. `unload` and `inspect` then took it for the boat's drive. `load --json` gave no sign, and a `load` that filled the mount point said that it could sail.
`unmounted_backup.txtar` shows the first two.

## What caused it

Only the last sentence of a `load` that succeeded said where the directory was.

## How it was fixed

All three commands say it, and set `own_disk` in their JSON. They still work on such a directory, since cargo may rightly be copied from one.

## What it cost

Nothing.
