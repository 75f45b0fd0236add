# Building the flood and limbo drills

## Choices

- **The 39 sources are not processes.** They are regions of the charter whose keys the drill holds, and their streams
  are made with `certificate` and sealed with `cargo`. That takes 7 to 10 s for 30 million exports. The destination
  cannot tell the difference; what is not tried is a source settling so many, which `limbo` does at 500,000.
- **The drives are real directories,** unloaded by the code behind `islandline courier unload`. The first draft posted
  4 MiB batches of its own, which would have measured the drill's pipelining and not the product's. One consequence:
  damaged frames are dropped at the harbour office and never reach a node. `limbo` posts damaged frames directly.
- **Both drives carry all the cancels,** ahead of their exports, so the checker can demand that each cancel wins. Only
  where a control parcel was damaged may an export go either way.
- **Forgeries are sealed with a stolen node key,** so that the cheap check of a parcel's label passes and the node must
  open it. A third alter the record, a third repeat a signer, and a third have two good signatures and one bad.
- **`wire_bytes_per_certificate` counts every byte offered,** the second drive and the spares too: 11.2 B, where one
  copy of a slice is 7.0.
- **In `limbo`, a race proves little by itself,** since both ends are right. So a third of the cancels are delivered no
  later than their exports and must win, and those made after the first crossing must lose.

## First runs

One run each on a 32-core AMD EPYC that was busy with other work, so the times are upper bounds of little worth. Every
promise held in each, and no bug was found. Only `flood` and `flood --failover` were pinned.

| `go run ./cmd/drill …` | Machine's load | Worst window p99 | |
|---|---|---|---|
| `flood` | 17–27 | 78 ms | `drain_s` 83, 990 MiB |
| `flood --failover` | 114, falling to 42 | 956 ms | `drain_s` 105, `catch_up_s` 19, 1,432 MiB |
| `flood --hot --scale 0.25` | 35 | 25 ms | `drain_s` 12 |
| `flood --singles --scale 0.25` | 38 | 25 ms | `drain_s` 191 |
| `limbo` | 36, rising to 110 | 2,464 ms | `settle_s` 17; of the cancelled, 57,490 imported and 142,283 refunded |

In the first, the nodes used 1.1 of their 2 cores, and the first fifth of the drive took 36 of the 83 s: that is where
the 150,000 cancels are, and a profile showed each looking up rows in Pebble. Singles left the nodes at 0.7 of a core.
Each was a proposal of its own, and the leader admitted two at a time.
