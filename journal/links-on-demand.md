# Links on demand

**[Taken out](unreleased-work.md) before a release:** the rarer swaps of digests, and an idle node's savings outside the courier.

## The problem

Every leader called every peer at once, each called back, and each call began with offers of every region's statement and then the caller's own. At 200 regions
a statement is 8 to 26 kB. A terminal of 128 kbit/s never got through that: handshakes queued behind statements, timed out after 15 s, and began again.

Unless a section says otherwise, figures are from four cores of a busy machine, one run each, often beside other tests. They are mostly waits for the sky, but each change of leader adds seconds.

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
with a resumed session two. A first meeting takes 4.5 to 5 s, since the caller must ask who leads.

### The ceiling, checked

Headers and 5% loss leave 91.7% of a dish. So 85% of 25 s allows 1.8 s for everything else. The wait for a probe is 0.5 s, and about 0.8 s of data is on its way or behind a hole when the window closes.

| Opening, on paper | Lost, s | Ceiling |
|---|---|---|
| TCP and TLS | 2.5 | 82% |
| QUIC | 1.9 | 84% |
| QUIC with early data | 1.3 | 87% |

We had written that 82% binds any protocol that shakes hands, which was too strong. But those rows have QUIC probe once a second as TCP does, and its first packet is 1,200 bytes against 60.
That is 8% of this dish for each peer out of reach. A small ping first would give back the round trip that was saved. So a link on quic-go was not built.

Part of the gap below the ceiling was ours. `ss -i` showed a round trip of 1.25 s, and a fifth of all bytes sent twice: the cap did not count retransmissions, so the dish's queue was always full.
A throw-away benchmark wrote through the meter for 22.5 s on bare sockets, 25 dishes of 128 kbit/s and 5% loss for each row:

| | Mean share | Least |
|---|---|---|
| Before | 84.2% | 75.3% |
| **Retransmissions paid for** | **90.8%** | 87.0% |
| Turns of one packet, alone | 80.4% | 66.9% |
| Both | 91.1% | 87.0% |
| Both, with the cap at 98% | 89.7% | 87.0% |

Only the first change was kept. It helped twelve dishes of 2 Mbit/s and 3% loss too, from 61% to 68% of so short a time.

The drill now measures every window that its backlog outlasts, and that showed two more faults. An outage was timed from TCP's first timeout, so a call could outlive a gap of ten seconds,
and one that did **moved nothing for the whole next window**. It is now timed from the first unacknowledged packet. And a call that ended late in a gap did not count as a break, so the next began with a full parcel, and its first credit took 7 to 9 s.

The whole drill could not show what these gain. Two runs of each program, side by side on a crowded machine, had 30 or more elections wherever we counted, and each costs a window seconds:

| `windows --thin --rate 10` | Each window's share, % | `first_credit_s` | `idle_windows` |
|---|---|---|---|
| Before | 32 69 39 72 5 18 64 78 | 4.5 | 0 |
| Before | 68 71 65 52 2 70 67 | 5.5 | 5 |
| After | 62 63 65 87 3 62 70 | 5.1 | 3 |
| After | 44 73 68 71 27 17 73 | Stopped | |
| **After, later, with no election but the first** | 55 76 76 76 74 73 | 2.8 | 0 |

So `link_share` is 74%, no better than the one window of 75% above. We did not account for the other eight points. By reading, two go on the wait for the hello's answer,
and some on acknowledging the other direction's cargo and on packets lost in the opening.

The run that was stopped never settled. The drill loaded its boat from any node, and only the leader holds what a region relays. It now asks the leader, as the command line always did.

## Many regions

    go run ./cmd/drill network --regions 200 --running 10 --scale 0.02 --rate 400 --for 30s --rest 2m

Four cores run ten of the 200 regions, and the other 190 never answer. Every run kept its promises, with the supply exact.

| Run | `credit_p99_s` | `idle_link_share` | Terms begun |
|---|---|---|---|
| Relays sought for every region out of reach, `--for 40s`, beside other tests | 5.9 | **0.14** | 38 |
| Relays sought only once cargo waits, `--for 40s --rest 3m`, starved by other tests | **23.2** | **0.06** | 68 |
| The same program, alone on its cores | 6.9 | 0 | 22 |

In the first, by reading, a peer that was asked to relay for the 190 was also owed whole statements. The last minute measured fell between two rounds of probes and keepalives, which come
every five minutes on a thin terminal, so its zero is too good: a longer rest is needed.

### What an idle node costs

At 0.024 cores each by their profiles, a thousand idle nodes would have left a machine of 32 little for trade. Nearly all of it was waking up, some thousand context switches a second.

| Cost | Now |
|---|---|
| Forty swaps of digests a second, about two fifths of the profile | Only with news, or every two seconds |
| The feeds' beat, forty times a second | Stopped while there is no feed |
| Five kinds of poll, each in its own phase | They fire together |
| A new leader tried any peer at ten a second, until eight had answered | The neighbours have five seconds' start |

With these and `--node-cores 1` the profiles had 0.013. They were measured only together. The kernel counts more than a profile does: the median node went from 0.029 to 0.016.
What is left is Raft's heartbeats, each node's four checks a second that it is current, and Go's monitor thread. Those times bear on safety, and were left.
The rarer swaps do not delay a verdict. A digest changes only with an entry or a restart, and each restart adds a rejoin entry, which is news to every node.
Real nodes that restarted with a wrong balance gave it for at most 0.2 s, or 0.4 s with two others down. That was so idle and busy, and the first figure includes a node of level 1.
A call also books its turn to certify before the handshake now, and not after it, which saves up to two seconds on paper.

### A thousand nodes

    drill network --regions 200 --scale 0.02 --rate 600 --for 45s --rest 330s --node-cores 1 --dir /dev/shm

This ran on a quiet machine of 32 cores, with the data in memory and a line logged for each message on a link. The nodes were ready in 38 s. Each had 37 MB of its own memory, 80 files open and 7 MB of data.
Together they took 20 cores at rest, and 23 in trade.

**At rest, the fullest of the twenty thin dishes was 1.2% full,** over 310 s that began 20 s after the last export settled. The emptiest was 0.3%.

In that first run **credits took 50 to 150 s.** Nearly every dial timed out though the dishes were open, while the drill's memory grew by 2 GB. We blame the sky, which delivered all packets through one lock.
Trade also began amid the 1,000 elections of the start, when the machine was full. Everything settled 128 s after the split, but our own time limit cut off the read-back.
The sky now delivers in parallel and reports `sky_late_share`, and trade begins once the regions are linked.

The second run waited for each region's link to the next. The sky fell quiet within a minute, but some link was still missing after two, and we gave up. Our guess is a thin region
that lost a call at the start, since it probes an idle neighbour only every five minutes. The drill now accepts any link. **That has not been run with a thousand nodes, so at that size there is no sound figure for credits, and no check of the supply.**

In its place ran half of the network, with `--running 100 --rest 5s`:

| 500 nodes, in a charter of 200 regions | |
|---|---|
| Promises, and `supply_difference` | All kept, and 0 |
| 692 credits: median, p90 and `credit_p99_s` | 1.7, 4.0 and **5.5 s** |
| `settle_s`, `sky_late_share` | 16, 0 |
| Payments' worst window | 40 ms |
| `local_payment_cpu_us` | 176 |

**The size of the charter does not change a local payment's cost.** With `--running 2` on the crowded machine, side by side, it took a node 151, 155 and 150 µs among 40 regions, and 134, 156 and 143 among 200.
The two were not compared with every region running.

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

## Three stalls that were blamed on it

We suspected a lost wake-up in `uncalled`, `mayNeedRelay` or `isSpent`. That guess was wrong: none of the three had to do with links on demand.

| Seen | Made to happen by | Cause |
|---|---|---|
| `TestCargoForADarkRegionMakesRoomForOneWithinReach` waited two minutes, once in 81 runs | Ten copies at once on four cores, under the race detector: 12 of 19 failed | The relay was full, and said so each time. After three hops the cargo is overdue, and a sibling's copy takes one of the seven blocks. The test demanded seven exports in them, so [it was wrong](changed-tests.md#a-relay-that-was-full) |
| A starved relay took no cargo | A relay that answers once a second, with a hop of 50 ms | [It was sent only questions](bugs/a-slow-relay-was-sent-only-questions.md). We had no log of the first sighting, so it may have been either cause |
| `resealed.txtar` never saw a parcel at the relays | Its first steps in a loop: once in 16 rounds | The payment arrived in the moment by which a link outlives a pause, so the relays let it go. Ayre's books showed it. With the script's wait, it did not happen in 8 rounds |

Four more failing runs printed the spool, and each held six exports and a sibling's copy. Under a like load the new test passed 20 times of 20.
On a real chain of four regions, 24 payments all settled while each region's leader in turn was killed or frozen, or its link paused.

Two changes to the product would have let the first test pass as it was. Both would undo the defence against a stolen leader's key:

| Option | Why not |
|---|---|
| A full relay drops a second copy for new records | It cannot tell which copy is junk, so a thief's new junk would push out the sibling's true one |
| No sibling's copy for a relay that knows no way | It may only have forgotten its way, and the junk would then block it for good |
