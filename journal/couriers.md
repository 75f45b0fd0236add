# Couriers

> **Since this was written:** exports [share a link with control](budgets.md#the-link), and links are [checked against a hostile peer](doors.md#links).
> [Windows, relays and boats](windows.md) have been reworked.

Cargo has to cross a 2 Mbit/s satellite link with a 600 ms round trip, on drives that rot, and through regions that
nobody trusts. The rule that keeps this simple is that a courier remembers nothing that matters: what to send is always
worked out from what the destination has certified.

All figures are from one 32-core AMD EPYC machine that was busy with other work, at the load averages given.

## What a parcel costs

`go test ./cargo -run NONE -bench . -cpu 1`, on 4,096 exports without memos:

| Slice | Sealed and framed | Sealing | Checking and opening | A parcel of one export |
|---|---|---|---|---|
| 6.85 B a record | 7.00 B a record | 690–720 µs | 140–150 µs | 871 B |

We expected Zstandard to shrink the columns. It gains nothing, with entropy coding forced or not, because slices already
pack numbers to the bit. It stays for memos, and is used only when the result is shorter.

We also meant to put the stream's root on the label, so that a known range could be dropped unopened and still be checked
for a fork. Opening costs a tenth of what verifying the slice does, and the root of a short stream is a hash of guessable
payments, so the label has none. Only a frame whose very bytes were applied before is dropped unopened.

## Filling the link

    sudo unshare --net go test ./internal/courier -run NONE -bench Satellite -benchtime 1x -timeout 1h

Two five-node regions, real TCP, and a TUN device that gives packets the satellite's rate, delay, loss and a 600 ms queue.
The figure is cargo bytes over the time from opening the link to the last credit, so it pays for finding the leader, the
handshake and slow start (4–8 s to the first credit). Headers alone limit it to 96%. One run each, 20.5 MB, load about 45:

| Congestion control | No loss | 1% loss |
|---|---|---|
| CUBIC, cap at 2 Mbit/s | 90% | 27% |
| **BBR**, cap at 2 Mbit/s | 82% | 80% |
| **BBR**, no cap | 82% | 83% |

BBR gives up eight points on a clean link, and is three times as fast on the link that the islands have.
The choice is one word in `socket_linux.go`. The first plan for loss was several
connections to each peer, which would have let an export overtake its cancel. BBR made that needless, and it was never
built. On a kernel without BBR, expect the first row.

Worse runs: with half the backlog, and load between 45 and 190, BBR reached 78%, 74% and 56% without loss, and 54% and 53%
with it. All but the first had ten nodes sharing two threads, and one log shows a leader changing in mid-transfer, which
cost five seconds. A first attempt never finished. It waited on the courier's own count of credits, which misses a slice
whose link ended while it was being applied; that is the likely cause, and the benchmark now reads the balance.

### Where the rest went

The benchmark now accounts for the beam's time. Of the 20 points lost on a clean link under a cap, headers took 3, the start 5,
and 11 were silence: some 1.2 s in every 11.5. That is BBR all but stopping to measure the round trip, which it does to keep queues
short. A cap does that already, so a capped socket now has BBR started afresh every 8 s (`renewPacing`).

One run gave 90%, and 86% with loss. Three more on a busier machine gave only 78–80% and 77–79%, with the silence back. The cap's meter
could save up just 36 ms, so any longer pause in the sender was lost for good. It now saves up 250 ms. Three runs each, six at a
time, at loads of 60 to 125, with the benchmark's priority raised once its backlog was made:

| | No loss | 1% loss | Silent after the start |
|---|---|---|---|
| Cap at 2 Mbit/s | 92%, 90%, 90% | 86%, 85%, 84% | 0.3%; with loss 3–6% |
| No cap, so BBR is left alone | 83%, 82%, 82% | 81%, 80%, 79% | 9–10% |

Add `/loss=0.01,cap=2000000$` to the benchmark's name for one cell. What remains is headers (3.4), TLS and resent packets (0.6, or 1.4
with loss), and the 4 to 8 s before the first credit. Before the last change, a cap of twice the link's rate gave 82% with loss, so a
wrong cap did no harm; and at loads of 150 to 400 with no priority, eighteen runs gave 57% to 85%. The satellite is itself a goroutine.

## A line that keeps breaking

    sudo unshare --net go test ./internal/courier -run NONE -bench BrokenLine -benchtime 1x -timeout 1h

The first design lost the parcel that a cut fell in, and made parcels smaller on a line that kept breaking; it is removed in 7674e07.
At one peer's share among 39, a full parcel with memos takes 11 s, and a new call spends 2 s on round trips before it sends anything.
Credits a second, one run each, at loads of 60 to 95:

| Cut every | Smaller parcels | **Resuming the frame** |
|---|---|---|
| never | 335 | 334 |
| 8 s | 179 | 260 |
| 4 s | 63, and unfinished after three minutes | 173 |

Resuming gets about all that the handshakes leave. We had thought that it needed state to survive a change of leader, but it is
only a hint: the answer names the bytes held by length and checksum, and any frame that begins so is sent without them. TLS gives up
nothing of a record that is cut, so records are now 4 KB and not 16, which costs 0.4 points of the link.

## A cancel on a live link

Control went first only once it had a checkpoint, and waited 200 ms or more for one, while its export could leave under an older.
Holding back all exports until control is signed would starve them whenever outcomes flow. So only a parcel with a cancelled export
in it has control signed out of turn. What a cancel cannot overtake is the parcel being written, and 64 KB in the kernel.

## Forty regions

    go test ./internal/courier -run NONE -bench Forty -benchtime 1x -timeout 1h

200 nodes in one process, one run, load 14–45. What one region sends to its 39 peers, without TCP's headers:

| | |
|---|---|
| Opening all links, until everyone has all 40 statements | 177 KB |
| Exporting 11 to 20 times a second, to random peers | 14.4 KB/s, or 6% of the link; settled 5.8 s after the last export |
| The statements that follow | 152 KB |
| A minute of quiet after that | 0 B |

That minute held none of the ten-minute hellos or two-minute TCP keepalives. Two budgets make this flat in the number of
peers. Checkpoints are rationed for the region as a whole, eight rounds a second, so more peers means fuller parcels and
later ones, never more of them. Statements get 1,000 B/s, so a larger network makes them less often. Sent blindly, third
regions' statements would arrive 39 times each when a window opens, so they are offered by number and asked of one peer.

## Choices made on paper

- **One node or five at the terminal.** Five would need to agree on a shared cap and on who sends what. The leader does it
  all, at a cost of one new call after an election, and of link work on the busiest node.
- **Whom to relay through.** Copying to every peer multiplies a flood by 39, and configured routes go stale. Windows
  repeat, so the peer that reached the destination last is the best guess. When every region lost it at once nobody looks
  better, so one peer is tried anyway, for small backlogs only.
- **An index on the drive.** It would be the one file whose loss matters. Frames describe themselves, and a load reads back
  what is there, which also finds rot before the boat sails.

## On real volumes

Drives were tried on 300 MB images from `mkfs.vfat -F 32` and `mkfs.exfat`, mounted by `fusefat` and `exfat-fuse`.
`go test ./internal/courier/drive -volume DIR` runs the package's tests on any mounted volume.

| | FAT32 | exFAT |
|---|---|---|
| Load, load again, inspect, unload, audit | Works; `fsck` finds nothing | The same |
| Full | `fusefat` says "not permitted", and wrote beyond its image | What fits is sound, and a later load adds the rest |
| A directory's first sector zeroed | Its files vanish unnoticed; the next load supplies them | The same |
| That sector filled with noise | The same | Counted as damage. A load stops at that directory |
| Read-only | Not tried | Unloads; a load says why it cannot |
| The package's tests | One could not rewrite a file, and the tables ended up corrupt | Pass |

`fusefat` also hung on four shells making and removing files, so its failures say little about us. Names, renames and syncs all
held. The faults were in what a clerk is told. A drive that could not be written got the advice to try again. And when a mount
failed, the load went into the empty mount point and said that the drive could be unplugged, while an audit of it found nothing wrong.

## Left undone

- A relay's hold is on one node. A drive loaded while that node is away carries only the region's own cargo.
