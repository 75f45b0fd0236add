# Short windows, bad relays and one boat

## The problems

Money crossed safely, but a short window was largely wasted. Redialling backed off to a minute and forgot who led, a connection that died without a reset
waited out a patience that only grew, and relaying began a minute into a window. An island with only a boat reached only the ports where it called. And a
relay could swallow cargo, spend a source's quota on a region that nobody reached, or put junk ahead of its own exports.

No check saw this. The drills cut links with a proxy, which resets connections at once and acknowledges what it is about to lose, and they ended with every link healed.

## Noticing a window

| Option | Verdict |
|---|---|
| Back off with the length of the outage, as before | Cheap, but a window of 20 s can fall between two calls |
| A UDP knock | Smaller than a SYN, but one more port for every firewall. Not built |
| **Probe with SYNs at a fixed share of the terminal, and probe everyone once anyone answers** | Chosen. Both ends probe, so the first to get through wakes the rest |
| `TCP_USER_TIMEOUT`, to end a dead connection | It also ends one whose receiver is merely slow to read. Not built |
| **Ask the kernel whether retransmissions go unanswered** | Chosen. It tells a dead link from a slow peer |

Relaying now starts with the window for a destination that missed the whole of the last one, and after ten seconds for one that was expected.
The rates of checkpoints, statements and offers were constants for 2 Mbit/s, and now fall with the cap.

Two first attempts failed existing tests, and the code was changed. Every *call* began with small parcels, which is the design that
[lost on a line that keeps breaking](couriers.md#a-line-that-keeps-breaking): now only a call after an outage does. And any break ended a window, so such a line never relayed.

Reading the code beside the drill's logs showed a fault in the followers' [test of whether they can reach what their leader cannot](../internal/courier/reach.go). The called leader took that handshake for
its peer's leader, and would hang up on the real one. A call now counts only once it has said something.

## Relays

Each of these has a test that failed first.

| Fault | Cure | Other options |
|---|---|---|
| A liar swallows cargo | After half an hour with nothing acknowledged, a sample goes to one more peer, and then to another | Demoting the chosen relay punishes a harbour that waits for its boat. Copying to all multiplies a flood by 39 |
| A dark region takes the quota | Drop from the source's longest queue | A quota for each pair is a 39th as large, when only one destination needs it |
| Junk goes first | Fair queueing by source, and slow start for each. An export waited behind 209 worthless parcels, and the test now allows 50 | |
| A skipped parcel is never offered again | It rests, as a source's own does, and is kept if the cause will pass | |

Cargo already outlived a rotation at a relay, and a cargo key of small order was already refused. But once a harbour loads others' parcels on a drive, no receipt comes back to
say that one cannot be opened. So a hold drops a parcel when every node that it was sealed to has been replaced. The simulation's relays now use the real hold, and
it rotates keys and replaces nodes while one has cargo. It catches a planted bug of each kind.

## The way to an island

A harbour must tell its peers that a boat goes to the island. A setting would go stale. A hint with each load fails when each voyage takes a new drive. Instead a statement that is news when it
comes by drive counts as contact with its author, a day old so that any daily window is preferred.

## Figures

    go run ./cmd/drill windows --rest 8m

**All three runs were starved.** They ran at idle priority on a machine whose load average was 60 to 250, so leaders changed all the time: 114 terms in the
last run. Each change costs a link about five seconds. The row should be measured again on a quiet machine, where the drill needs two cores.

| | Before | After | After, with a larger backlog |
|---|---|---|---|
| First credit, median and worst, s | 6.3, 13 | 6.1, 24 | 6.1, 24 |
| Directions with a backlog that got no credit in their window | 0 of 71 | **1 of 75** | **2 of 77** |
| Settled with no heal | Not after 33 windows, when we stopped it | In 27 windows | In 35 windows |
| Ordinary exports between regions that never meet | | 53% | 54% |
| The fullest idle dish | | 0.53% | 0.54% |
| The 256 kbit/s dish, over its window of 120 s | | 21% | 49% |

So the median is met, and "no idle window" is not shown. In the one idle window that we traced, all three regions changed leader. The median did not improve, either: this timetable's
outages last two minutes or so, in which the old back-off reached only a few seconds. What it shows is the relaying. That a month's outage costs no more rests on the code, which no longer counts it.

Filling 2 Mbit/s at 3% loss, from the opening of the link to the last credit of 25 MB, with [the benchmark](couriers.md#filling-the-link) on the same machine:

| | Share of the link | Idle after the start |
|---|---|---|
| **As shipped, capped at the link's rate** | **82%, 82%, 82%** | 5–7% |
| Twice the bytes unanswered | 82%, 79% | 6–7% |
| BBR never started afresh | 77% | 14% |
| Capped at twice the link's rate | 85% | 2% |

The aim was 85%. Headers and resent packets take six points, and the start another six. The last row suggests the next thing to try: after a stall the cap's meter may make up only a quarter
of a second, so the link's queue runs dry.

Debian builds BBR as a module, which the shipped unit's user may not load, so the unit now asks systemd to. Our kernel has it built in, so neither that nor
the warning in `status` was tried on one that lacks it.

## Left undone

- A new leader does not know who leads its peers, and spends a handshake on finding out.
- A fast sender does not know that its peer's dish is thin, and fills its queue while others shake hands.
- While no peer is in reach, the followers' own probes come on top of the leader's, and can take some 4% of a 128 kbit/s link, by arithmetic.
