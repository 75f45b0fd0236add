# The failure detector

A killed leader cost under 100 ms, but a frozen one cost 450, a deaf one up to 600 and a slow one five seconds, and one on a slow network was never
replaced. [Failover](failover.md) and [slow leaders](slow-leaders.md) tell how each failure had got a rule of its own. Two more rules lived in `node`.

Every figure here is from one 32-core machine, on which other work had the cores that the drill did not. **Nothing was measured on separate machines, or
with true power cuts.** Each is from one run unless several are shown, and every run in a table passed the checker.

## The design

Followers ask one thing: how long has the leader left me unanswered? Every message echoes the last timestamp heard from its receiver, as in TCP, so under
load the answers cost nothing. A frozen, mute, deaf or distant leader all look alike to that question. A follower counts in 10 ms pulses of its own, so its
own stall blames nobody. When it runs out of patience it only says so, and once a majority have said so they depose the leader together (`consensus/flow/detector.go`).

A leader whose disk or processor is slow still answers. It finds that out by comparing its delay with the others' (`gauge.go`), and hands over after 300 ms
if it is three times and 10 ms slower than a majority. The five-second rule for a mildly slow one stays. A follower that is as plainly slow answers `unavailable`.

`makeWay` in `handover.go` is the one place where a leader decides to go, an operator's word and a shutdown aside. What only the node or the courier can know,
such as a missing key, comes to it as a *handicap*, which every message carries. That replaced a call to each peer and two handovers in `node`.

A region may begin six terms in quick succession, and earns one back every 30 s. Each further term doubles all patience. So whatever raises false alarms, they
settle at about two a minute.

## Fixed or adaptive

The **fixed** timeout is 60 ms (0915da6). The **adaptive** one (6fbc9b3) is the greatest of 60 ms, twice the longest wait from which the leader has lately
recovered, and four times a majority's usual delay. Both have the doubling, and the same rule for slow leaders. On a quiet machine they are the same.

In these runs every node is afflicted alike, so every election is needless. Real processes, for 30 s at 4,000 payments a second, or 10 s of overload:

| | Elections, fixed / adaptive | Worst window p99, ms | Longest gap, ms |
|---|---|---|---|
| Each node stopped half of the time: `steady --slow 4 --slow-leader` | 7 / 3 | 429 / 352 | 301 / 180 |
| Syncs of 200 ms half of the time: the same with `--slow-disks --stall 200ms` | 1 / 0 | 488 / 477 | 205 / 206 |
| `overload --rate 50000`, with a goodput of 49,900 / 52,200 a second | 1 / 0 | 295 / 254 | 184 / 181 |

On the fake clock, for a minute, with three seeds (`go test ./internal/consensus -run HardTimes -v`):

| | Terms, fixed | Adaptive | p99, ms, fixed | Adaptive |
|---|---|---|---|---|
| Syncs of 200 ms | 0 | 0 | 571–591 | 571–589 |
| 100 ms each way | 10–11 | 0–2 | 2,419–4,473 | 605–1,225 |
| Stalls of 100 ms each second | 8 | 1–6 | 135–146 | 129–138 |
| Stalls of 100 ms every 6 s | 5–7 | 6–7 | 64–80 | 69–81 |
| Stopped half of the time | 7–8 | 0–2 | 322–680 | 331–398 |
| The same, with syncs of 200 ms | 7–8 | 0 | 1,678–2,733 | 802–829 |
| Stopped four fifths of the time | 6–7 | 0 | 1,828–2,026 | 1,015–1,034 |
| Syncs of 80 ms, a fifth of the time | 7 | 7–8 | 150–151 | 149–150 |
| Leading is too much for any node | 12 | 13 | 103–105 | 103–104 |

**Adaptive won.** Where elections are cheap the two differ little. Where an election is itself slow, the fixed one holds them until the doubling stops it, and
the p99 is twice as long or more. With 100 ms each way it once decided nothing for 3.2 s, which fails the test. The price of adapting is that a freeze which
follows a stall is noticed later, until the stall is forgotten: it halves every five seconds. Neither helps against rare stalls, each of which is new.

A needless election on sound machines costs members little. In three runs of `flood --phones`, with the nodes at 1.6 of their two cores for 45 to 60 s, there were one, none and none.
The one took 4 ms from the majority's doubt to a leader, and cannot be found in the latency of that second. It costs the links more, since only the leader keeps them: by
[calculation](scale-runs.md), a second of greetings on a satellite link. That is why a term is earned back in 30 s, and not in the 10 that we first chose.

## What members see

`market`, alternating with 3cd4689. Gaps and p99 in ms:

| | Killed | Paused | Mute | Deaf | p99 |
|---|---|---|---|---|---|
| Must reach | 100 | 150 | 150 | 250 | 300 |
| 3cd4689 | 137, 157, 92 | 423, 424, 452 | 415, 416, 424 | 451, 361, 484 | 568, 580, 570 |
| Now | 67, 76, 65 | 74, 72, 64 | 72, 77, 67 | 68, 70, 61 | 189, 192, 105 |
| Now, `--phones` | 69 | 70 | 72 | 68 | 545 |

With phones the slowest burst took 1.4 s. The third of our three runs was made twenty minutes after the rest, since a time limit cut it short.

`flood --fail KIND --scale 0.5 --rate 4000`, so that the two hits are only 8 to 11 s apart. Each run had exactly two elections. 3cd4689 was not run.

| | kill | pause | mute | deaf | cpu | disk | network |
|---|---|---|---|---|---|---|---|
| Worst window p99, ms | 21 | 50 | 53 | 44 | 115 | 29 | 57 |
| Must reach | 100 | 100 | 100 | 200 | 300 | 300 | 300 |

`pause` and `disk` are from just before the last changes to the gauge. On the fake clock a leader with a tenth of its processor is replaced in 335 ms at the median,
one with 50 ms syncs in 291, and one 100 ms away in 73. Beside a follower whose syncs took 2 s for half of the time, the Go client's p99 was 6.8 ms, and its slowest payment 76.

## The clients' own waits

The Go client left a silent node after 150 ms. A plain 50 ms made a lone call on a busy machine repeat itself, and come back marked as replayed. So the short wait
applies only once *another* node has answered 50 ms later than this one last did. The first answer under a new leader then frees the calls that wait on the old.

**The wallet still hedges after 275 to 325 ms,** so a phone whose own node freezes waits that long. A phone sees only its own request, and cannot tell a frozen
node from a crowd. We tried 125 to 175 ms, once. In `market --phones` the p99 rose from 545 ms to 1,200, and even the calm burst from 0.9 s to 1.6, since each hedge costs a handshake.
It does now leave an `unavailable` node with no pause.

## A leader that reaches no other region

It cannot tell a fault of its own from a split. Passing the lead round blindly would hold an election every minute of a split that lasts weeks. So while the leader
reaches nobody, each follower calls eight regions every 10 s, and one that gets through twice running takes the lead (`courier/reach.go`). That is some 25 s from when the leader
finds its last link dead. Only a test with shorter times has seen it happen.

## Wrong guesses

- The adaptive timeout first began at 450 ms and came down. A market in a region's first seconds then had a gap of 181 ms. It now begins at 60.
- A deaf leader's next heartbeat echoes the last thing that it heard. That looked like a slow answer, and doubled the patience just as it was running out. Only a wait from which the leader catches up now counts.
- The gauge counted ticks, and a starved node's ticks are late: it took 600 ms to count 300. And a leader that had handed over forgot that it was slow. `--fail cpu` gave 195 ms before those two were mended.
- A slow leader could hand over to a stuttering node that had looked well for one tick. It now goes by the usual delay.

## What is left

- A follower may withdraw its doubt just after others have counted it. Those then follow no leader for 100 ms or so, and no election comes of it. We saw that once.
- A `storm` that ran at idle priority on an overloaded machine, with its load two minutes late, broke a promise: two reads went unanswered for 7 s. The region had a leader throughout,
  and the reads outlived the load's own limit of 5 s, so we blame the starved load, but have not proved it. The same seed on free cores kept every promise through 145 faults.
  300 seeds of the simulation passed, and the 26 planted bugs in the core of consensus were all still caught.
