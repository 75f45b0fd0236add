# Links on demand

## The problem

Every leader called every peer at once, each called back, and each call began with offers of every region's statement and then the caller's own. At 200 regions
a statement is 8 to 26 kB. A terminal of 128 kbit/s never got through that: handshakes queued behind statements, timed out after 15 s, and began again.

All figures are from four cores of a busy machine, one run each, often beside other tests. They are mostly waits for the sky, but each change of leader adds seconds.

## What was built

| Cost that grew with the network | Now |
|---|---|
| A link to every peer | Eight neighbours, at 1, 2, 4, … places in the charter. Others are called for cargo, and hung up on after five minutes |
| A call back for every call | Only with something to send |
| Handshakes all at once | A turnstile, whose next place frees when a call has been answered. A call's first 8 kB are paid for without queueing |
| Offers of every statement in each first hello | Those that bear on the link. The rest follow on standing links |
| The whole statement to every peer | Its line, with a Merkle proof. Whole ones have 0.5% of the terminal |
| A turn to certify among all peers | At most two seconds, or what half of the terminal can carry |
| Reading every statement twice a second | Only those that changed |
| The whole charter in each wallet | 1.3 kB compressed in place of 140, for 200 regions with regular names |

For short windows: the first parcel follows the hello, the last leader is dialled beside any other node, the eight likeliest peers are probed eagerly, and a thin terminal leaves out ML-KEM.
These four were measured only together.

## One region among 199 light peers

    go test ./internal/courier -run NONE -bench OneAmongMany -benchtime 1x -timeout 1h

Seconds until every payee's region has its export, at 1% loss. The first guess at each leader is wrong, which costs a second handshake. The middle column had five calls at once, not nine.

| Terminal, payees | | Before | On demand, whole statements | **With lines** |
|---|---|---|---|---|
| 128 kbit/s, 10 | Opening | 9 unpaid after 100 | 15.6 | **9.2** |
| | Live | 7 still unpaid after 100 more | 2.0 | **2.6** |
| 128 kbit/s, 199 | Opening | 186 unpaid after 100 | 116 unpaid after 100 | **98** |
| | Live | 179 still unpaid | 34 still unpaid | **36** |
| 2 Mbit/s, 10 | Opening | 13.7 | 9.9 | **6.3** |
| | Live | 0.4 | 0.6 | **0.5** |
| 2 Mbit/s, 199 | Opening | 31.6 | 20.3 | **17.7** |
| | Live | 24.8 | 8.7 | **5.1** |

We had expected demand alone to be enough. It was not: 199 statements are 1.5 MB, or 94 s of a thin terminal. What is left there is the cargo itself. A parcel of one export
is over a kilobyte, so 199 at once take at least 16 s. `relay_through` saves such a terminal the handshakes, but not those bytes. Its gain was not measured.

## Windows

    go run ./cmd/drill windows --thin --rate 10
    go run ./cmd/drill windows --rate 10

| | `--thin`, before | `--thin`, after | Eight regions, after |
|---|---|---|---|
| First credit, median and worst, s | 4.7, 14.1 | 3.5, 8.1 | 2.8, 9.0 |
| Idle windows | 0 of 29 | 0 of 28 | 0 of 70 |
| A backlog's share of the dish | Not reached | 75% of 25 s at 5% loss | 87% of 120 s at 3% |

The `--thin` runs had a backlog of 80,000, and came before lines. The old program still had 1,655 exports pending after twenty windows, when we stopped it, and we did not trace why.

**TCP and TLS are most of what remains, and are within the aim.** Of a usual 2.1 to 2.7 s, the wait for a probe is some 0.5, TCP and TLS are 1.2, and the parcel 0.3. QUIC would save one round trip, 0.6 s, and
with a resumed session two. A first meeting takes 4.5 to 5 s, since the caller must ask who leads. Over 25 s, the opening, headers and 5% loss leave at most 82%, so 85% is out of reach there by any protocol that shakes hands. A link on quic-go was not built.

## Many regions

    go run ./cmd/drill network --regions 200 --running 10 --scale 0.02 --rate 400 --for 30s --rest 2m

Four cores run ten of the 200 regions, and the other 190 never answer. Every run kept its promises, with the supply exact.

| Run | `credit_p99_s` | `idle_link_share` | Terms begun |
|---|---|---|---|
| Relays sought for every region out of reach, `--for 40s`, beside other tests | 5.9 | **0.14** | 38 |
| Relays sought only once cargo waits, `--for 40s --rest 3m`, starved by other tests | **23.2** | **0.06** | 68 |
| The same program, alone on its cores | 6.9 | 0 | 22 |

In the first, by reading, a peer that was asked to relay for the 190 was also owed whole statements. The last minute measured fell between two rounds of probes and keepalives, which come
every five minutes on a thin terminal, so its zero is too good: a longer rest is needed. **A thousand nodes have not been run,** nor was a local payment's cost compared with that among forty.

## Options that were not built

| Option | Why not |
|---|---|
| One connection for both directions | It halves the handshakes, but receipts would queue behind the other side's parcels, and it needs a new protocol |
| X25519 alone everywhere | It gives up ML-KEM on links that can afford it |
| Pacing the calls that come in | Before the handshake a stranger could use up the pace. With X25519, 199 callers cost 240 kB |
| Lines in small networks too | A whole statement also tells a region that it has been rolled back, and feeds the audit. Up to nine regions, nothing changed |
| A relay found automatically for everything | Who sees a region's trade is its operator's choice |

## What it costs

In a large network, a region's copies of others' statements may be hours old. A region that was rolled back is halted by its peers' lines as before, but may hear of its own forgotten statement later.
Peers still call a thin terminal directly when it has a relay. An answer still lists how lately every region was reached, some 1 kB.
