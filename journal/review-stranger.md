# A hostile stranger's review

Someone who wrote none of it read `httpd` and `schedule`, and how `api` and `node` use them: first as a stranger with no account, then as a member with four.
No wrong answer was found, and no way to move money. But one host could stop a node from serving, with little bandwidth or by filling its memory.
Each finding was first shown by a test that failed.

## Taking the cores

The attacker was one address with 100 to 1,024 connections to the leader, which had two cores. Meanwhile 1,500 new phones a second each made a handshake,
read a payee and paid at that node alone, and gave up after two seconds. Each figure is from one run of three seconds, by a program that was not kept.
With no attack all were paid, at a p99 of 26, 27 and once 265 ms.

| Attack | Paid, before | Paid, after | p99 after, ms |
|---|---|---|---|
| `/healthz`, pipelined: 21 Mbit/s | 40% | all | 151, 76 |
| A page, pipelined: 12 Mbit/s | 27% | all | 60 |
| Batches of 1,024 empty orders: 28 Mbit/s | 0.5% | all | 39 |
| Batches that a stranger signed: 1.5 Gbit/s | 88% | all | 66 |
| HTTP/2 frames that mean nothing: 170 Mbit/s | none | all | 111 |
| Heads, a byte to each TLS record: 1.2 Gbit/s | none | all | 106 |
| Payees, with a false pass | 48% | all | 37 |
| The same, seven to each new connection | 96%, with tolls | all | 46 |
| Forged orders of four accounts, too few at once for a siege | 87% | all | 45 |
| Four accounts that pay each other, with 1,024 feeds open | 74% | all | 57 |

The first six are **work that took no turn**. The scheduler is fair only among those who ask it. A goroutine whose socket is never empty keeps
a thread for 10 ms at a time, and behind a few hundred of them consensus waits too. An ordinary read, pipelined in the same way, did no harm.

| Option | |
|---|---|
| Refuse pipelining | Leaves frames, records and streams |
| Give each cheap route a turn | Most of the cost is in parsing and writing, outside the route |
| Hold a turn from a socket's read until its next write | Any handler that waited would keep a core |
| **A toll: one turn as a reader for each 16 KiB or eight requests** | Chosen, and the only one built. It is beneath both protocols and every route, and a phone has gone before its first |

The toll's turn does nothing but let all other goroutines run, so the busier the node, the fewer get through. A new order refunds it, and officers are exempt.
Batches are now parsed in a turn, and notices checked in one. Under `overload --rate 60000 --scale 0.5`, in one run each, goodput went from 37,000 to 48,000 a second,
but the recovery took 0.8 s where it had taken none, and the p99 after the crush went from 151 to 321 ms.

The last four are **cheap ways into a class above handshakes**. Hosts share fairly within a class, but one host alone in Payment gets four times what all new
phones together do. Now a connection's first two payees are urgent, and an account's first eight feeds of each kind; its later feeds also rest for longer.
And 256 forgeries or copies in a second are a siege. Our first mend made payees urgent until the first toll, and redialling got round it.

Two more: a certificate kept its core while other nodes signed, which on two cores is the only one for reads and imports. And a new pass waited for its turn for ever.

## Taking the memory

A node's heap is meant to stay under 1 GiB, and it takes 16,384 connections.

| What was not counted | For each connection | Now |
|---|---|---|
| HTTP/2 streams that net/http answers itself, such as one with a forbidden field | Up to 8,192 goroutines | A stream counts from the frame that opens it |
| An HTTP/2 body behind an answer that is not read | 1 MB | An answer ends the body |
| An HTTP/1.1 answer behind a request that never ends | The whole answer | It counts until fasthttp lets go of it |
| 1,900 empty fields, in a head or a trailer. fasthttp's pool passed the room on | About 150 KB | 100 fields, and whatever has swollen is thrown away |
| The kernel's send buffer | 3.9 MB | `TCP_NOTSENT_LOWAT`, which costs a connection no call |
| A batch that is only promised, or is waiting | 1 MB | Memory is taken as it comes, and counted until it is answered |

A panic in a feed would have ended the process, since nothing recovered it over HTTP/1.1. We found no way to cause one.

## What held

No request was cut elsewhere than net/http cuts it, in 830,000 fuzzed inputs. No caller was given another's bytes, under the race detector.
By reading, no turn is leaked, one host can evict only itself or a host that holds more, and no order is called busy once it may be in the log.

## What is left

- A leader under these attacks lost the lead in 5 of 14 runs even now, though every phone was paid. We did not trace why.
- Each address is a host, so an IPv6 /48 is 65,536 of them. No attack from many addresses was measured.
- A stranger's reads and tolls count as serving members, so by reading he can hold imports down to their least rate.
- A forged slice is charged to the region that it names. At most 32 wait at once.
- TLS can hold a message of 64 KiB for each connection, and the kernel its receive buffer. Neither is counted.
- The hostile drill has none of these attacks.

**Why the checks missed it.** The hostile drill asks through Go's HTTP client, which never pipelines or breaks the protocol, and the simulation's crowds all wait their turn.
