# Amendments and drives in the storm

> **Since this was written:** handovers of keys [are gone](stolen-keys.md), and the storm proved to have [installed no snapshot](blind-checks.md).

The storm never replaced a node, changed a key or carried a drive. The simulation did all three, but it has no TLS and
no HTTP, and the scripts do them in one fixed order with nothing else failing.

## Choices

**An amendment falls on a fault, and is not one of them.** A region's faults come one at a time, so a replacement dealt from the
same deck would have met none of them. Every sixth fault strikes as an amendment is submitted. Four kinds demand an answer
that needs five nodes, and a replacement waits for the next kind.

**A place has two sets of ports, which its nodes take in turn.** Nodes read their routes at start, so the proxies for a successor
must exist before it does. Otherwise it would be dialled directly, and no cut would hold.

**A drive never shortens a split.** The checker uses "nothing crossed" to catch a refund made on a timeout. Cargo that was loaded
in a split stays aboard until it ends, so that check is whole. Drives still come first when a link is cut one way, paused or
changing leaders: at full size they brought 4,600 to 12,900 of some 78,000 credits.

**The cap's story has its own cap.** Under the storm's cap of 1, trade the other way makes room at random, so no export is sure
to wait. The story's cap and its export are each larger than all other trade together.

## What it found

- In the very first run (seed 661372859223) a leader was replaced while it ran. Its successor's charter no longer named it, so they
  could not speak, and the successor waited for ever. This had just been found by other means too, and dfab766 cures it.
- A sound drive was reported to hold a forgery. There were three possible causes, and a test showed each to be real. The one that the
  storm most likely met only alarms the harbour. The other two skip good parcels, which on an island means weeks until the next boat.
  See [bugs.md](bugs.md).

- One storm (seed 681929613040) failed on a fault of its own: it went to copy a successor's disk before that node had made its
  directory. A successor now has an empty one from the start.

None gave a wrong answer about money.

## The runs

`go run ./cmd/drill storm --seed N`, at full size on 16 cores of a busy machine. None was starved.

| Seed | Faults | Acknowledged | Result |
|---|---|---|---|
| 760124706486 | 210 | 312,636 | `drives` broken once, before the cure in a9d8573 |
| 547558118037 | 212 | 311,452 | passed |
| 390002062263 | 205 | 301,894 | passed |
| 681929613040 | 205 | 312,966 | the drill's own fault, above |
| 719784423166 | 206 | 306,228 | passed |
| 681929613040, with that mended | 270 | 313,115 | passed, through the same replacement and old disk |

Since a9d8573 eleven more have passed at a tenth or a twentieth of the size, for two minutes or more each. Two of those were starved,
and said so.

## Can the new checks fail?

A build whose caps always had room, and whose handovers allowed no older checkpoint, broke `caps`, `rotations` and `drives` in a
ten-second storm (seed 331950777857). With one of five nodes frozen as the read-back began, a small `steady` read back its 15,000
accounts in 14 s, on a busy machine.
