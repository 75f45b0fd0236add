# A backup failed at one node that lacked a volume

- Kind: crash or hang
- State: fixed
- Test: `client.TestABackupGoesOnAtAnotherNodeIfOneLacksAVolume`

## How it showed

A tester, which was a model, took the archive's mounts from one node, or gave it a new disk. Whenever that node was asked first, `backup make` and `audit --deep` exited 4, though four nodes had the whole history.

## What caused it

A download went on to another node only after `busy`. A node that lacks a volume says `unavailable`.

## How it was fixed

It goes on after either, which also covers a node that dies between the probe and the request.

## What it cost

If no node can read a volume and one is down, the command waits its timeout for that one before it fails.
