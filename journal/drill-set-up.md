# Drills on the runbook's set-up, and phones on a slow network

The drills measured a region that the runbook does not describe: marks in memory, no backup, and phones a few microseconds from the nodes.

## Marks

| Option | |
|---|---|
| `--stick` by default | Not chosen. Every sync of every node would pass through the drill's process, and wait for it |
| A directory in memory as the device | Not chosen. Its syncs are free, which flatters the commit |
| **A directory on the nodes' own disk** | Real syncs, which compete with the log's. `--mark-dir` takes a real device where there is one |

`steady --phones --for 15s` on a quiet 32-core machine, in turn:

| | Processor for a payment, ms | Worst window, ms | Backup's lag at p99, ms |
|---|---|---|---|
| e1dfa224, with neither | 1.85, 1.72, 1.81 | 173, 67, 90 | |
| With marks and a follower | 1.75, 1.95, 1.73 | 64, 94, 76 | 150, 148, 142 |

Their cost is within the noise. The builds differ in much else, and neither part was measured alone.

## A slow network

A proxy would acknowledge what it was about to lose, and `netem` was not in the kernel at hand. So packets pass through a TUN device, as the satellite's do.
Each phone keeps an address of its own, so that limits by caller see a crowd.

One run of 400 phones a second at 150 ms and 2% loss, on busy cores, took 1.07 round trips from tap to receipt at the median.
But `round_trips` was 8.0, against 4 on loopback. The likely cause is that a scan needs 450 ms and the wallet hedges sooner, so that each phone makes about three handshakes.
At 1,500 a second on cores that were overbooked several times, a third of the packets were late, the load was starved, and the promise about reads broke. That rate has not been tried on a quiet machine.

## The cost of a payment

`make cost` reads the meters of real node processes. A region inside the benchmark's own process would either leave out TLS and HTTP, or count the client's allocations too.
Its first run, on busy cores, summed over five nodes:

| | Processor, µs | Allocations | Bytes |
|---|---|---|---|
| Pooled payment, 10,000 a second | 366 | 164 | 23,251 |
| In batches, 30,000 a second | 121 | 51 | 12,495 |
| From a phone, 1,500 a second | 3,055 | 1,074 | 123,074 |
| Certificate | 7.9 | 1.6 | 622 |
| With memos and tills | 8.9 | 2.2 | 1,231 |
