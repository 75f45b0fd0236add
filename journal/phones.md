# Measuring with members' own clients

The first release's figures came from the Go client, over a few pooled connections. Members use the wallet in a browser. A review
played the wallet's requests against the same nodes, and the target of 300 ms was missed at an eighth of the required rate. `--phones` makes that
the measure. It was built before anything was changed for speed, so that later work has a fixed start.

## Why the earlier checks missed it

The drills measured load with a client that no member has, and the browser tests used the member's client with no load. Nothing
tied the two together, so a page could add a request, or a 79 KB document, and no figure moved. The drills' charter also had one region.

## What Chromium sends

We read its own network log for a scan, with the service worker stopped. There were five requests, and the page's code shows only
three. The browser asks for `/wallet` while the worker starts, and for `/worker.js` about two seconds later. Both are conditional, and
nobody waits for them. So the test that keeps the script honest listens at a proxy, and not in the page.

| How to play a phone | |
|---|---|
| Real browsers | A machine runs dozens, and we need thousands a second |
| Replay a recording | It cannot fail over, back off or follow a feed, which is what matters under load |
| A script in Go, compared with Chromium by a test | Chosen. The test runs both through a proxy and compares counts. It does not compare failover, which was copied from `lib/region.js` by reading |

## Choices that move the figures

- The member thinks for four seconds from when the screen shows, so a slow scan delays its tap. Scans stay open-loop.
- A phone sends its own order again. The pooled load repeats any earlier payment, but a wallet never does.
- A failed scan is an unanswered payment, though no order left. Otherwise a region could look fast by turning scans away.
- A feed that falls silent counts as dropped, as one that is ended does. The stallholder cannot tell them apart.
- Histories begin with twenty payments from the treasury, a list at a time. Three million signed payments would have given them memos, but
  every run would have had to make, record and check them.
- The promise about reads is judged in `steady` and `flood` as before. On a machine far too small for 4,000 phones a second it broke
  7,832 times in one run: scans were turned away for ten seconds while payments were being decided. We left the check as it is.

## What the load costs

Each process may open 20,000 files, and nodes keep an idle connection for a minute. So phones run in several processes, which the
drill's one schedule feeds through pipes. Tills have processes of their own, so that the phones' garbage does not delay their clocks.

A phone uses Go's own HTTP client, which follows whichever protocol the node picks. One profile, at 300 phones a second in a process on a
busy machine, gave 2.2 ms a phone: a quarter in the handshake and a fifth in system calls. We did not write a leaner client, since
no one part was large. A certificate's chain is checked once in each process, which changes nothing for the node.

## The starting figures

These are of a1a3f09, the commit that completed `--phones`, on a machine of 32 cores that ran nothing else. Its host withheld 4% to 10% of the time.

`go run ./cmd/drill steady --phones`, three runs:

| | | | |
|---|---|---|---|
| Paid | 140,316 | 124,534 | 148,900 |
| Unanswered | 98,262 | 114,231 | 89,557 |
| Median wait, s | 40 | 49 | 33 |
| Feeds dropped | 13,017 | 16,102 | 13,536 |
| Nodes' processor for each payment, ms | 7.0 | 8.3 | 6.9 |
| Load's processor for each phone, ms | 5.6 | 5.6 | 5.4 |

No promise about money broke. The one about reads broke 73,000 to 92,000 times in each run, as scans were turned away. The load reported
itself starved in all three, since a phone that is turned away tries again, so these show a collapse and do not measure its depth well.

`go run ./cmd/drill flood --phones --rate 500` gave no figures, because we stopped each of three runs after 235 s. They had taken in a fifth of the
first drive after 159, 191 and 215 s. The pooled flood is over in about 30 s, so beside 5,000 tills it is many times slower. We have not profiled it.
