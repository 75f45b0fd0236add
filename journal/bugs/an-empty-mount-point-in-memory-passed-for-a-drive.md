# An empty mount point in memory passed for a drive

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts`

## How it showed

A tester of the day's fixes suspected it, and a test bore that out. At an empty mount point on a file system in memory, as under `/run/media`, `backup make` and `courier load` gave no warning. That copy would vanish at a reboot.

## What caused it

Both took any file system [but the computer's own three](an-empty-mount-point-went-unnoticed-if-the-keys-were-elsewhere.md) for a drive.

## How it was fixed

On Linux, they count whatever is in memory as the computer's own. The script is `unmounted_backup`.

## What it cost

Nothing.
