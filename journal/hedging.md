# Hedging in the wallet

A review found three faults in how the pages chose a node. One hung node added ten seconds to every scan, since each page began at the region's hostname
and gave it the whole timeout. On "busy" every phone moved to node 1 and then node 2, with a handshake at each, which made an overload worse.
And a member with a purse on an island that was cut off waited 96 s to pay someone there from home.

## When to send a second copy

A hung node may add half a second. But a hedge costs a handshake, and a region that is merely slow looks to a phone like one that hangs. So the hedge
goes as late as the half second allows: 275 to 325 ms.

The page does not know which node the hostname leads to until that node has answered. So one hedge in five goes to the very node that hangs, under its own name.

| | |
|---|---|
| Hedge at 200 ms and again at 400 | Meets the limit, but doubles the handshakes of a crowd that waits only 200 ms |
| Use only the nodes' own names | The page would always know its node, but would not work where only the hostname is in the DNS |
| A second hedge 100 ms after the first, only while the node is unknown | Chosen. Each answer names its node, so a tap never needs it |

We froze a follower with SIGSTOP and timed Chromium on loopback, fifteen times each, from the first request to the first answer. The phone was
made to forget its good node before each scan.

| ms | Least | Median | Most |
|---|---|---|---|
| Scan, all well | 6 | 8 | 14 |
| Scan, its node frozen | 286 | 332 | 427 |
| Tap, all well | 7 | 9 | 11 |
| Tap, its node frozen since the scan | 295 | 320 | 337 |

We did not time a frozen leader, which adds the election.

With round trips of 300 ms a new connection and its answer take 900, and a fixed delay would send three copies of everything. The device keeps its last
five waits on new connections, and hedges after one and a half times the greater of their median and the latest. A mean would not do: the home screen's
many quick answers, on an open connection, would pull it down before each scan. On such a link a hung node adds more than half a second, and the first slow scan still hedges.

A hedge goes to another origin, where an `Authorization` header costs a preflight. The headers that need none hold 128 bytes, and a pass has 207. So a member's
read bears its pass in the URL there. Such a pass lasts ten minutes and can only read.

## A hedged order

Copies share an id, so they pay once. The danger is the answer: one copy may be turned away, as by a fence, just after another was carried out, and the
wallet would say "Nothing was paid". Only a receipt speaks for all the copies. On any other refusal the page waits for the rest, and the order is in doubt if one
of them ends unheard. Calling every hedged order doubtful is simpler, but then on a slow link a purse's order for an old generation could never be signed again.

## A crowd

Retries and hedges of one request climb the same back-off, whose pauses grow two and a half times. A phone that is turned away everywhere makes
about four attempts in its first second, two in the next three, and then ends its scan. So four seconds after an excess stops, none of its scans is still retrying.
These are sums from the constants, and a test bounds the count. An order goes on, once in about three seconds.

## Another island

The phone cannot know which island it is on, so any timeout for the purse's island is too long for someone at home, or too short for a traveller. It now asks both at once.
If home answers first the member may pay from home, under a warning, and what the other island says later changes the screen. That makes it likelier that one device
pays from home and another from the purse, so a purse's screen now asks home too, in the background. It gives no warning while home is silent, since for a traveller that is every sale.

## Why the earlier checks missed it

The browser tests killed nodes, and a dead node refuses at once. None froze one, and each waited up to 90 s for its screen, so a wait of ten seconds passed. Tests may not
assert speed; these assert order instead, such as that the second request left while the first was unanswered. And one browser cannot show a stampede.
