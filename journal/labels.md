# How a hedge says whom it has tried

With two of five nodes silent in a flood, the worst ten seconds had a p99 of 7 to 13 s. A node could not tell a needed hedge from a needless one, so it refused both or drowned in both.
[The door](needed-hedges.md) mends that, if each dial says before its handshake which nodes its request has tried. A page controls only two things that early: the hostname and the port.

A model's trial, on throw-away code, had held that window to 208 and 203 ms, and to 258, 3,345 and 2,328 in later runs. Its phones dialled nodes by name, with the word in the hostname.
It changed no page, checked no certificate, made no lookup, and pooled connections by node. So we began in real browsers.

## A hostname or a port

`tryhedge`, in dfc17483, serves a page, TLS and a DNS that answers after a set delay, all on loopback. Each figure is the median of seven fetches, in ms, on four cores of a busy machine.

| A request to | Chromium, DNS of 2 ms | 50 ms | Firefox, 2 ms | 50 ms |
|---|---|---|---|---|
| An origin that is open | 2 | 3 | 2 | 3 |
| A node's name, not yet looked up | 18 | 62 | 32 | 74 |
| **A new name beneath a known one** | 10 | 65 | 10 | 58 |
| **A new port of a known name** | 7 | 56 | 7 | 7 |
| A new name, after `dns-prefetch` | 11 | 60 | 8 | 8 |
| A name that the DNS lacks: fails after | 13 | 206 | 7 | 104 |
| A name that the certificate lacks: fails after | 9 | 59 | 9 | 57 |
| A closed port: fails after | 8 | 53 | 2 | 2 |
| A port that is silent, as behind a firewall | Never | Never | Never | Never |

We expected a port to spare the lookup. **Chromium looks the name up again for each port,** with two queries. Only Firefox gains, and only if the phone has lately dialled that very node, which a hedge mostly has not.
`dns-prefetch` gained nothing in headless Chromium, and would add lookups to every payment. Safari was not tried.

| | Hostname | Port |
|---|---|---|
| Words | Any number, with nodes' own ids | One port for each set, up to 63, by places that an amendment changes |
| To upgrade | A wildcard for each node in the DNS, and new certificates from the offline authority | Open those ports in each firewall, router and proxy |
| If that is skipped | The dial fails, everywhere alike | The dial hangs, on some of a phone's networks only |
| Refusing a hedge | Accept, peek and close | The kernel could, but the door holds a spare hedge, since a refusal only brings another |
| Several nodes on a machine; HAProxy | No change | A range of ports, and a listener, for each |

We chose the hostname. Its cost is the upgrade step, and a lookup that Chromium would make anyway.

## Dialling by name first: built, and lost

cea694a0 has the design as it was ordered: a wallet dials a random node by name, and hedges at 80 and 160 ms. Every hedge then names exactly the nodes that it waits for.

The test that counts Chromium's connections failed at once. A payment took **two handshakes, where it had taken one,** and a till three for two.
Chromium dials a page's origin as it navigates there, though the service worker serves the whole page. The log showed a hello for the region's hostname 460 ms before the scan's own, and no request on it.
We know no way for a page to stop that. The trial never paid for it, since its phones were not browsers.

| Handshakes for a payment, by arithmetic | All five serve | Two are silent |
|---|---|---|
| By name first | 2 | 1.6 |
| The front door first | 1 | 1 if first dials are answered within 80 ms, and at most 1.6 |

A node could leave the unused dials unanswered, but cannot tell them from a first visit or an older page. So the first copy still uses the front door, and a label calls that node 0.
The door serves such a hedge only if some node is absent, and after first dials. The price is the anonymous step: a scan may need three hedges, and the last leaves at 180 ms, where it left at 210.
An order knows its node from the scan's answer, and names it.

## If the operator skips the step

Falling back to the bare name after each failure would double the dials of a crush. So a device proves the labels first: on its second visit its first dial bears one, and then once a day until one works.
Until then it hedges to bare names, as older pages do, and the door ranks those below labelled hedges. A failed trial costs the phone a lookup. If the DNS has the name and the certificate does not, it costs the node a handshake.
Nodes of 0.3 take any labelled dial for a hedge, so no trial is made until all five programs know level 4.

## The connection that won

A browser pools by origin, so the order and the feed go to the name that won, while the node should still have that connection open. After that they use a fresh label.
With the old one, a needed dial would look needless once the silent node was back.

## Tills

The trial's tills left a lost feed for 1 to 10 s, whatever happened. A real till hides its code once nothing has spoken for 3.9 s, so that would have stopped the stall.
A standby's heartbeat now keeps a till live, and it waits only while one has spoken within 3.5 s. Standbys beat faster for a while after a node is lost.

## One table

`internal/lab/drill/phone/testdata/failover.json` gives the millisecond and the name of every copy, in 24 cases. Chromium plays it on the shipped modules, and Go on the drill's phones, both with a fake clock.
It replaces tests that each side had for itself, and a search of the pages for constants. The drill's phones now wait a round trip to look up each name, so figures with `--rtt` are one round trip slower than before.

## What was measured

One run of `drill flood --phones --scale 0.03 --days 2 --down 2 --down-for 6s --lines 0`, on four shared cores, had a worst window of 190 ms, and 138 for tills, with every promise kept. That shows the steps, and nothing about a crowd.
We tried to compare labelled hedges, bare ones and 0.3 at a fifth of full size, but the machine was too busy for any of the three to finish. So each change's own gain under load is known only from the door's model.

## The Go and TypeScript clients

Both went round a ring. With two neighbours down, the next node won three fifths of the Go client's ties, and got three fifths of all TypeScript clients. Ties are now drawn by lot, and each TypeScript client shuffles its ring.
Tests count the shares. We did not time the stall that showed it again.
