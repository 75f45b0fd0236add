# Three intact nodes paid nothing after a blackout

- Kind: crash or hang
- State: fixed
- Test: `consensus.TestThreeNodesWithSecondDevicesRestartAfterASuddenBlackout`, `cli.blackout.txtar`

## How it showed

The power went without warning, and three nodes came back with their own disks. They waited for an operator, even when they were set up as the runbook said.

## What caused it

Three disks alone cannot show that none is an old copy: the two histories leave the same bytes. Only a mark on a second device can, and the runbook's set-up
kept that mark in memory until an orderly stop.

## How it was fixed

The cache and `mark_every_write` are gone. A second device takes the mark at every write, and is the ordinary set-up of the runbook, the unit and the demo.
Without one there is [no cure](../mark-device.md), and `status` warns of that.

## What it cost

Speed: a second sync in every commit, after the first. These figures are for 4595a8c on a quiet 32-core machine with syncs of 0.3 ms. `--stick 1us` puts
the mark on that same disk, and passes every sync through the drill, which is part of the cost.

| ms | Median | p99 | With `--stick 1us`, median | p99 |
|---|---|---|---|---|
| `drill steady --for 4s --scale 0.05 --rate 4000`, six runs each | 3.7 to 4.1 | 5.8 to 6.8 | 4.7 to 5.6 | 7.5 to 11.3 |
| `drill flood --scale 0.02 --rate 4000`, six runs without, and the one that our time limit did not cut short with | 6.0 to 7.4 | 16 to 21 | 7.8 | 17 |

With syncs of 10 ms, as on a USB stick, that took the median payment from 3 ms to 21, and the flood
three and a half times as long ([figures](../mark-device.md#figures)). The device must be an SSD. Formats: a mark is shorter, and `mark_every_write` is refused as an unknown setting.
