# Under a low limit on files, idle phones took them all

- Kind: crash or hang
- State: fixed
- Test: `server.TestConnectionsGrowWithCoresAsFarAsMemoryAndFilesAllow`

## How it showed

A model acting as a tester ran nodes under a limit of 1,024 open files, and left 1,100 idle connections at each. No payer could connect, and the stores could open nothing.

## What caused it

The floor of 16,384 connections overruled the limit on files, so no connection was ever evicted. The test demanded that.

## How it was fixed

The limit on files now overrules the floor, and the node warns as it starts. To refuse to start would have stopped small regions that run well under such a limit.

## What it cost

Under a limit of 1,024 a node keeps only 256 connections. The shipped unit is unaffected.
