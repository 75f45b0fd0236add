# Exports that did not settle

> **Since this was written:** handovers of keys [are gone](stolen-keys.md).

## The problem

    go run ./cmd/drill network --scale 0.1 --rate 2000 --for 48s --seed 826289413903

At 56667c9, on one machine, the largest region still had 29 exports pending four minutes after every link was up. Settling takes a few seconds.
We had stopped the drill short of its own limit, and had no logs. Three more runs of that seed settled.

The number was the one clue. That region sends each peer about 30 exports while the story lasts, so one peer had not answered at all.

## Wrong guesses

We suspected a session that trusts its receipts, a setback that doubles to ten minutes, and a debt of turns to sign. Reading the courier
ruled each out: they need a peer that forgets, a parcel that is skipped again and again, or far more abandoned turns than the story has.

Then we counted the drill's descriptors. It held 16,500 of the 20,000 allowed, and its proxies stopped accepting at their first error. Clients open
more connections when nodes stall, so a hiccup could cut links for good. That looked like the answer, and was a third of it:

| What we did to the old code, near the heal | Proxies dead before the read-back | Outcome |
|---|---|---|
| 64 busy loops for 10 s | 0 | Settled |
| 160 busy loops for 14 s | 178 | Settled |
| Lowered the drill's limit to 500 below its use, for 5 s | 345 | Settled |
| To 2,500 below | 590 | Settled |
| To 300 below for 12 s, with 200 busy loops for 10 | 114 | **Never settled** |

Dead links do no harm, since relays go round them. But among the 590 were at least two proxies *inside* every one of the forty regions. Why
would a steady region be dialling itself?

## The cause

A leader asks five nodes to sign, and hung up on the last two as soon as it had three. That took 400 handshakes for 200 checkpoints. So it was always dialling, and was always
the first to find a proxy dead. When a stall then cost it its other two connections, it could get nothing signed. The log keeps its own
connections, so it went on leading, took in exports, and sent no outcome. `status` said "healthy" and "linked now".

In the run that stalled, four regions were like that, and the second largest had 30 exports pending to one of them. That is the shape of the first failure, though without
its logs we cannot prove that it was the same. The checker failed this run: 853 exports were neither delivered nor refunded, 1,426 checks of P2 failed, and balances with pending exports
exceeded the supply by 18,048.14. An export that is credited while its source still shows it pending would do all that, and the few findings that we read fit. We did not trace each one.

## The cures

- The proxy waits, and accepts again. This alone was the drill's fault.
- Calls for signatures are left to finish, and their connections are kept. At first any number were, and a second reader got a node to hold 5,859 descriptors
  by asking for checkpoints beside two silent followers. Now 32 are.
- A leader that has had no checkpoint signed for a minute hands over. A full table in a firewall would do to a real node what the proxies did.
  We count only checkpoints: an overtaken handover may rightly stay unsigned for long, and must not unseat anyone.

Given the last row's treatment once more, the mended code failed to sign 62 times, settled 4 s after the load stopped, and kept every promise.

## A second bug, on the way

While we believed in dead links, we asked how relays could fail to go round one. They could, with no fault in the drill. A region
*advertises* its best way to a destination, but *forwarded* by the way that it had chosen first, so that copies would not spread. Take a line west, near, far, east, where
west once met east. Near chose west then. West loses east, and hears that near has a way. Near holds the cargo for west, which it came from, for ever.

| Option | |
|---|---|
| Advertise only the way in use | A circle ends only by counting its ages up, which takes as long as the split has lasted |
| Choose afresh every hour | An hour's wait, and one more number to explain |
| **The first choice yields to a peer that is a whole hop better placed** | Two regions cannot each be within a hop of the other's best way through it, so no circle lasts |

Only the last was built. It costs a further copy each time that a new peer has reached the destination, and that copy is the one most likely to arrive.
