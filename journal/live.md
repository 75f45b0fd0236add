# Feeds from memory

**The problem.** A home screen made three requests, and a till read its account again after each sale. Each line woke its feed, which then read it
back from Pebble. In a profile of `steady --phones`, Pebble's seeks were 17% of a node's processor and feeds' writes 19%. One late check with the quorum
ended every feed on a node, and all the tills came back together. And a till had to take every line of a flood before it saw the next sale.

## What we built

One request, [`…/live`](../docs/api.md#feeds), gives the account, its newest lines and all that follow. It makes one linearizable read, and begins a
`store.Watch` in the same instant, so no line falls between the two. After that each commit hands the watch its lines. A payee's name comes from memory too.

| `steady --phones --for 25s`, one run each | Before | After |
|---|---|---|
| p99, ms | 234 | 33 |
| Till's p99 | 368 | 15 |
| Home screen's p99 | 637 | 20 |
| Processor for each payment, ms | 2.23 | 1.39 |

The runs did not alternate, and the second also had a leaner load and accounts without pointers, so not all of the gain is this change's. Feeds' writes are
now 6% of a node, and opening them 9%, most of it the read of the first sixteen lines.

| A sale behind a million imports | |
|---|---|
| Send every line in order | The sale waits for all of them. `…/feed` still does this, since programs rely on it |
| A second feed, of sales alone | Two connections and two heartbeats for each till, and two cursors to reconcile |
| Skip, and say so | Chosen. The feed names the lines that it leaves out, and the till reads those from the history |

Only the last was built. In Chromium on a busy machine, with a million imports unread, four sales showed after 65 to 186 ms, and the till ended with
every line. To read them took it minutes, at about 9,000 a second:

    go test ./internal/web -v -run TestATillShowsASaleBefore -credits 1000000

A heartbeat asks nobody. The node already confirms itself with a quorum four times a second, and ends its feeds when that has failed for two seconds.
A till cannot be misled into "Paid" meanwhile, since a watch is given only what has committed. It can only be late.

Connections are evicted from the host that has most, so a market's tills behind one address would have lost their feeds to idle phones. A feed's
connection is now pinned, and feeds have limits of their own, by account.

## When the leader dies in the market

We counted taps and receipts in each tenth of a second of `market --phones`. Scans are bound by handshakes, so the taps are spread over 0.8 to 1.1 s and
not half a second, and the last impatient retry comes a quarter of a second later. A calm burst takes 1.02 to 1.15 s.

With the leader killed, we expected the election to matter most. It did not: a fifth of the buyers finished half a second after the rest. A browser whose node refuses
it takes the hostname's next address, so the dead node's phones and its thousand tills all went to the same neighbour. The page cannot steer the phones, but a till whose feed
breaks off now chooses a node at random.

| Burst with the leader killed, s | Longest gap, ms | |
|---|---|---|
| Tills return by the hostname | 176 to 266 | 1.60, 1.70, 1.71, 1.81 |
| They return at random | 189 to 325 | 1.29, 1.38, 1.67, 1.70 |
| And with the quicker failure detector | 61 | 1.55 |

So the target of 1.5 s is not reliably met. What is left is handshakes: the scans' own, their hedges', and those of the dead node's phones at one neighbour.
The drill's DNS rotates its addresses. One that shuffled them would spread those phones, but both kinds exist, and we kept the harder.
In one run two feeds were dropped, and we did not find why. The other four runs dropped none.

One burst took 3.8 s with the leader deaf, and its till was over three seconds late. That fits a stall whose own node was the deaf one, which beats for two seconds more. Quicker
heartbeats would cost every idle till. Instead a till leaves its node when a rush of sales stops dead for 400 ms, which costs one handshake after each rush. Tests
show that it does so; no timed run since has had the stall on the failing node.

## A planted bug that did no harm

We made the till give up the lines that its feed skipped, and the test passed. The till reads back to midnight anyway, and so found them all.
