# A backup to an empty mount point did not say so

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts`

## How it showed

A tester of the operator's tools found it. With no drive mounted, `backup make` wrote to the office's own disk, and said just what it says of a drive.

## What caused it

Only `courier load` asked which disk it had written to.

## How it was fixed

`backup make` asks the same, and says so. It still exits 0, since a backup may be meant for that disk. The script is `unmounted_backup`.

## What it cost

Nothing.
