# The shipped unit and container could not do what the runbook said

- Kind: crash or hang
- State: fixed
- Test: `house.TestTheUnitTakesItsMonitorAddressFromTheFileThatTheManualNames`, `house.TestTheUnitCanWriteEachDiskThatTheManualMounts`

## How it showed

By reading. No one Prometheus could scrape a region's five nodes, a node with its `data_dir` on another disk could not start, and a node in a container stayed down once it had stopped itself.

## What caused it

The unit fixed `--monitor` to loopback, and made everything read-only but the home and the marks. The container's command had no restart policy.

## How it was fixed

The unit reads the address from `/etc/default/islandline`, and may write `/mnt/islandline-data`. The container is run with `--restart always`.
The tests compare the files with the runbook. Neither systemd nor podman has been run on them since.

## What it cost

Nothing.
