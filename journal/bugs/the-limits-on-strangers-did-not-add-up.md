# The limits on what strangers hold added up to more than a node has

- Kind: security
- State: fixed
- Test: `httpd.TestWhatAConnectionHoldsIsCounted`, `httpd.TestBusyConnectionsShareTheirRoomAndEvictNoIdlePhone`, `fair.TestASeatThatGrowsCountsAgainstItsOwnCaller`

## How it showed

The scenario `siege` took a node with a nearly empty ledger from 150 MiB to 1,595, and in another run to 1,848. A node must stay under 2 GiB with a full one.

## What caused it

Connections and requests were limited by number, 16,384 of each, as if all were an idle phone's. But a connection of HTTP/2 holds up to 100 KiB, a stream
up to 30, and TLS keeps for good whatever buffer its largest record needed. With 320 MiB of bodies and answers that is over 2 GiB.

## How it was fixed

A limit in bytes took the place of the limit on requests. Each connection counts for its protocol, its streams and its TLS buffers, and together they have 320 MiB.
A parked phone counts for nothing there, and so is not evicted for it. Unread answers and unread bodies have 64 MiB each, and no longer 128.

An independent review found that a hello naming 7,300 protocols held 209 KiB, and counted for 115. A long hello now counts for what it is parsed into.

| The most that clients can hold | MiB |
|---|---|
| 16,384 idle connections, at 13 to 24 KiB | 208 to 384 |
| Busy connections | 320 |
| Large bodies, unread bodies and unread answers | 192 |
| In all | 720 to 896 |

That is live memory, and Go's limit is 1,331 MiB. A node's peak is no base to add it to: most of a peak is garbage, which Go collects sooner as it nears its limit.
With this and [the fix for closed connections](closed-connections-stayed-in-memory.md), the live heap in `siege` was at most 215 MiB, where it had been 1,218.
The check's `flood` alone keeps 85 MiB live. With three sieges laid to one node during that flood, it had 377 MiB live and a peak of 1,415.
Nobody has laid siege to a node with an old ledger, whose store holds more outside Go's limit.

## What it cost

A node holds about 10,000 requests at once over HTTP/2, or 6,800 over HTTP/1.1, where it held 16,384. A program's pooled connections count among those even while idle.
It keeps half as many unread answers and bodies.
A client with one feed over HTTP/2 counts for 128 KiB, which is more than two handshakes. So about 6,800 sockets from 3,400 hosts displace it, where it took 16,384,
and 2,048 such clients leave room for only 1,365 handshakes. It connects again, and misses no line.
