# The background yields to members

Imports, copies and garbage collections take the cores that members need. The old pacer had each node work out the rate that it could spare, from a guess at an
entry's cost and four kinds of headroom. It had three faults. It took two seconds to miss a node. It kept a floor of 50 entries a second, about half a core, while two
followers drowned. And its sums had to change with every change in cost. It can be read at 82d4b407.

Its constants have [changed since](even-pace.md). The rule that replaced it is in [`flow`](../internal/consensus/flow/doc.go). **No run here shows a target met,** and its last constants were run at full size only for [the published figures](published-figures.md#the-runs-of-fac72900).

## The options

| Rule | Verdict |
|---|---|
| Mend the old sums | They were a fair controller, but every fault needed another term |
| One entry in each round of 10 ms, stopped while a node is pressed | The trial's. A model built it on throw-away code, and gave 139 to 181 ms and 38 to 48 s. But it has one speed, which is too much for a slower machine, and too little for pooled clients |
| Halve the pace at each pressed tick | Not built. One node's collection lasts three ticks, and five nodes collect in turn, so the pace would seldom recover. It also takes 150 ms to do what stopping does at once |
| **Trickle at once, and let pressed ticks lower the pace a little** | Kept. The trickle gives the quick answer, and the pace finds what the machine can spare |

A wait counts only if it lasts two ticks, since a busy host's stall leaves a queue that is gone by the next. Dials were first counted at the door too. That went,
because a handshake's turn already includes its dial's wait. The message is the old one, with a rate of 0 or 100, so each program can lead the other.

**The price.** One pressed node now holds a flood to the trickle, where it kept 50 entries a second. A whole flood has about 3,900 entries, since a sixth hold cancels and few of the
rest are full. So a stranger who fills one node, or one machine of half the speed, can stretch it to eight minutes.

## Each change by itself

| Change | Without | With | How |
|---|---|---|---|
| The rule, with early collections and paced bases: worst window; drain | 310 ms; 43 s | 191 ms; 56 s | `flood --phones --scale 0.4 --node-cores 1 --days 10`, before the event loop. One run each on a busy Xeon, whose host withheld 18 and 5 core-seconds |
| Collections begin at 75% of the room, and imports yield to them: p99; worst window; drain | 131 ms; 148 ms; 72 s | 101 ms; 134 ms; 62 s | `flood --phones --days 8`, before the event loop. One run each on a quiet 32-core EPYC |
| Two returning nodes each get a share of the log: time to catch up after 6 s away | 13.0 s | 3.8 s | The fake clock, with no round quick enough to earn more |
| Outlines are made as the log is written | | 26 ns an import less | The trial's profile. Not measured again |
| A poll of the backup follower takes 2 MiB, not 256 KiB: its lag | 8.4 s | 0.2 s | The trial. Here `backup_lag_p99_ms` was 173 to 240 in four floods |
| Five requests from a drive, not three | | | Not measured alone. With five, the leader had no import queued in 1% of ticks at most. The third that its commit names for three was misread: that trace began before the flood |
| Copies keep to 48 MiB a second, and bases wait for a flood's end | | | Not measured alone. With only the first, the backup's node was 6 to 14 points busier than the others |

## The constants

These runs had the event loop and cheaper imports, on the EPYC. **Our time limits cut every one short, so they have a trace and no latencies or verdict.**

| `flood` | Full at; rise | Entries a second | Nodes busy | Time pressed | Ticks with a wait over 8 ms |
|---|---|---|---|---|---|
| Pooled | 85%; 2 | 96 | 53 to 64% | 12% | None |
| `--phones` | 85%; 2 | 37 | 60 to 74% | 27% | 1 to 4% |
| `--phones --days 12`, and no notice of a collection | 92%; 4 | 69 | 67 to 75% | 25% | 4 to 13% |
| `--phones --rate 7000`† | 85%; 2 | 9 | 76 to 78% | 94% | 88% |
| `--phones --steal 0.2`† | 85%; 2 | 13 | 53 to 55% | 84% | 79% |
| `--phones --down 2`†, the survivors | 85%; 2 | 14 | 82% | 98% | 82% |

† The host withheld 170 to 235 core-seconds. The last row includes the seconds before the failure, but for the time pressed.

We had expected a mean of 60% to be far from a limit of 85%. But bursts of compaction and the backup's base reach it, and any one of five nodes is enough.
So the limit became 90%. The rise became 3, since at 4 an entry of 30 ms kept a node over the limit on the fake clock. A drain of 55 s needs 71 entries a second.

In the last three rows imports were at or near the trickle, and members still waited. No pacer can mend that.

## Group commit

We expected rounds to spend what the front saves, since the pause shrinks below half busy. That did not show, so **the pause is as it was.**
These are `steady --phones --scale 0.25 --rate 4000` for 10 or 12 s, one run each on the EPYC. The last two were not checked.

| Pause | ms of processor a payment | Median, ms | Worst window, ms |
|---|---|---|---|
| Before the event loop: up to 10 ms | 1.41 | 27 | 66 |
| Up to 20 ms, as kept | 1.34 | 33 | 80 |
| Up to 30 ms | 1.41 | 40 | 85 |
| With the event loop: 20 ms at half busy, as kept | 1.09 | 31 | 76 |
| 20 ms at a quarter busy | 1.12 | 35 | 75 |

One thing changed. An import that is due used to start a round of its own. It now rides in the members' next round, unless its pace is quicker than their rounds.
With 37 entries a second there were 57 rounds. A lone client still waits for nothing.

## Elections

Whole floods used to hold one or two elections with no fault. **We did not find why,** because the one traced flood of the old code on a quiet machine did not finish.
With this rule no flood on the EPYC had one: nine runs without a lost leader, four of them under `--steal` or heavy theft by the host. So the detector is unchanged.
The only needless elections that we saw were two hand-overs for being slower than most, in regions that had already collapsed on an overloaded machine.

On the fake clock, with `--steal 0.2`'s stalls at every node, 20 regions held no election in 15 s each. A leader that then froze left a gap of 131 ms at the median, and 170 at worst.
On a calm host that is at most 110, since followers wait twice as long as answers have lately taken.
