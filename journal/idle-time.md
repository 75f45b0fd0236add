# A door paced by idle time

> **Since this was written:** [both came back](door-and-wallet.md), with a wallet that dials less.

**Both designs here lost, and the door is as [it was](one-handshake.md).** Two nodes down, a crush's end, an upgrade and a market all still miss their targets.
The quicker hedges are in c89245fb, and the pace in 89f43966. e88fc419 took both back.

Drills had `--phones --lines 0` on 32 cores of an AMD EPYC, with counters added. Each figure is one run on a fresh seed, and **each column below had another machine,** so small differences mean nothing.
† means that the host withheld over 20 core-seconds. Model figures are from `go test -v ./internal/httpd/door`.

## The problem

Dials that are not fresh may have 45% of the cores. With two nodes down that is 6,000 handshakes a second, and the counters showed the three nodes making that many for 4,000 phones, with almost no fresh dial waiting.
So handshakes that nobody wanted kept the cores full, which kept answers slow, which brought more hedges. After a crush the same share left nodes of one core no room for the taps that followed.

In an upgrade no phone has labels. The late line held up to 8,700 hedges, and the few that were wanted waited among them.

## What was tried

1. **Later hedges go 30 ms apart,** and not 50, in the pages and the drill's phones alike. A phone on a slow link is not touched, since its steps are already half as long again as its usual wait.
2. **Handshakes may take about three times the cores' idle time,** in place of the share. A spare dial counts two or three times, and a node that has lately kept a fresh dial for 50 ms greets no spare ones.
3. **A crowd of hedges with no label is reset after 100 ms.** Only a phone that still waits dials again, so the reset asks which are wanted.

The second draft also kept dials from before a silence out of the fresh line, looked for idle time every 20 ms and not 100, and sent every stale hedge with no label to be reset.

| Model | Before | With all three |
|---|---|---|
| Two silent at 4,000/s: worst window, ms | 226 | 186. All of the gain is the hedges' |
| A busy host at 6,000/s, four seeds, ms | 288 to 400 | 255 to 461 |
| A stall: the last answer, s | 14.0 to 15.1 | 14.4 to 14.9. At 2.5 times the idle time, up to 15.7 |
| An upgrade at 4,500/s, with a pause of 200 ms at each restart, s | 3.1, 2.6 | 1.7, 1.5. Without the resets, 7.4 and 8.1 |

Keeping first dials from giving way in an upgrade gained nothing in the model. Leaving hedges with no label fresh for 70 ms gave 11 s or more.

## On real nodes

The first column's runs were checked, and kept every promise. **The drafts' runs skipped the reading back, so they count only as trials.**

| | The door as it is | First draft | Second draft |
|---|---|---|---|
| `flood --down 2 --down-for 20s`, 3 or 4 days: worst window, ms | 9,920†, with the quicker hedges | 329 | **10,136**†, and 431 reads unanswered |
| `overload --scale 0.5 --node-cores 1 --rate 4200`: goodput, and recovery in s | 0.65, 14.9 | 0.65, 9.4 | |
| `flood --old` 0.3, 2 or 3 days: worst window, ms, and unanswered | 1,597, 1 | **5,916, 3** | **12,370, 22** |
| `market`: slowest burst, s | 1.72 | **2.79**† | **2.22** |
| `steady --freeze 5 --stall 10s`: recovery, s | | 1.4 | |
| `peak --rate 8000 --for 20s` | | | **Not held**† |
| `flood --days 3`: worst window, ms | | | 84 |
| `flood --steal 0.2 --days 1`: worst window, ms | | | 160 |

The market's bursts with today's door took 0.84 s when calm, and 1.53, 1.08, 1.25 and 1.72 with the leader killed, paused, deaf and mute. The overload's peak was given, and may be above that machine's.

The pace did what it was for. In the first draft, with two nodes down, handshakes fell to between 4,100 and 5,000 a second once the taps had moved, and each second's p99 then to about 210 ms.
But the worst window is in the first ten seconds, when the cores are full of fresh dials alone. Neither change spares those, and the hedges' 40 ms are nothing beside a queue of seconds.
The three were never run apart on real nodes, and the peak was not run without them on that machine.

**Our wrong guess was that a spare dial is seldom wanted.** An upgrade and a market were both slower on quiet hosts, and in both, nodes with idle cores held over 15,000 spare dials.
We suppose that a node which serves, but resets a dial or answers "unavailable", makes its phone's next dial needed, though the roll calls it spare. We did not trace single phones.
The model has no elections and no nodes of 0.3, so it could not show this, and it passed an upgrade in 850 ms that took real nodes 12 s.

## What stands in the way

- **Two nodes down.** For four seconds, three nodes must greet 5,600 phones a second, which takes 2.5 to 3 of their six cores, and all else took 2.7 to 3.6. A host that withholds a little then leaves a deficit, and refused phones stand back for six seconds.
  Only a cheaper payment gives slack: [our own handshake](own-handshake.md), or more cores. A whole flood with two down was not run here.
- **A crush's end.** Those who were turned away are refused 20,000 times a second for twenty seconds more. A wave of taps then fills nodes of one core. A pace that is slower still would miss the 15 s after a stall.
- **An upgrade.** Until all five nodes run the new program no phone has labels, so no door can tell which hedges are wanted.
- **A market.** The election falls within the burst, and the lost leader's buyers each need a handshake.

## Reads after a blackout

[On a loaded machine](age-at-full-size.md), `drill aged --phones --scale 0.1` broke the promise about reads. We gave the nodes two threads and the drill two others, and starved one side at a time with busy loops.

| Starved | Door | The drill's own lateness at p99, ms | `blackout_s` | Reads held against the region |
|---|---|---|---|---|
| Neither, on four shared threads | As it is | 6 | 3.6 | 0 |
| Both, on those, by ten loops | As it is | 6,763 | 71 | 2,364 |
| The nodes, by four | As it is | 3 | 3.2 | 0 |
| The nodes, by twelve | Second draft | 10 | 2.8 | 1, and 912 payments went unanswered |
| The drill, by six | As it is | 1,463 | 28 | 0 |
| **The drill, by twelve** | Second draft | 10,932 | 76 | **4,639** |

So it is mostly the drill that fails. One process plays every phone. Once that is late, each of them hedges, which gives it four times the handshakes, and it stays late.
Scans then run out of time while the nodes have no needed dial waiting, and any tap that gets through is a payment that "overtook" them. Such a run is reported as starved.
Nodes that have less processor than their load needs must refuse some scans too, as [the limits](../docs/limits.md) say.

No read was answered wrongly. We left the checker as it is, since excusing a starved run would make it less strict. So `aged --phones` can still fail on a machine that cannot carry its load.
