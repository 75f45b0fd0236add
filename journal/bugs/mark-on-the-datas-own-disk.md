# A mark on the data's own disk proved an old image current

- Kind: lost data
- State: fixed
- Test: `server.TestAMarkIsKeptOnlyOnAMountedSecondDeviceOrInMemory`, `device.TestPartitionsAndVolumesOfOneDiskAreNoSecondDevice`, `cli.blackout.txtar`

## How it showed

A node's second device was not mounted, or its `run_dir` was on disk. An image of that disk was put back, with the mark in it. The node was taken for current, and a payment was erased.

## What caused it

The only check was that `mark_dir` and the data were on different file systems. A bare mount point on another partition passed, and `run_dir` was not checked at all.

## How it was fixed

`mark_dir` must itself be a mount point, on none of the disks that hold the data. The run directory must be in memory. A place that fails is not used, and raises `mark_unusable`.

## What it cost

`mark_dir` can no longer be a directory inside the second device.
