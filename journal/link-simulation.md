# Links on virtual time

The whole-system simulation carries cargo by boats and spools. Calls, routes, samples and backoff read the real clock, so only tests with real nodes reached them, at seconds for each case.
Three bugs that stopped cargo or paid cancelled payments were found from outside for that reason.

## The options

| Option | Verdict |
|---|---|
| Rewrite the courier as a pure state machine, inside the existing simulation | Exact replay, but a rewrite of the code that is to be tested. Not tried |
| Inject a clock | Timers, contexts and rate limiters would all need it. Not tried |
| Run it as it is under `testing/synctest`, with a network in memory | **Chosen.** The product gains one setting in Go, `Config.Network` |

[Package links](../internal/lab/links/doc.go) has five real couriers to a region, on one real ledger. A story of 80 events and its calm take about a second of one core.

A seed fixes the story, but not the order of goroutines. So `make test` tells fixed seeds, and demands only what must hold in any order. Its bounds on virtual time are far above what a story needs.
Before it joined, it passed 332 storms, and 100 seeds of each written story but the flood of cancels, which had 3.

## What it found

- [Cargo never crossed two relays](bugs/cargo-never-crossed-two-relays-that-were-off-between-windows.md), in 3 of the first 32 stories.
- It reproduced three known bugs that had no test: [a starved source](bugs/a-relay-that-was-off-between-windows-starved-a-source.md), [a long parcel](bugs/a-parcel-longer-than-every-window-never-arrived.md) and [held exports](bugs/held-exports-passed-cancels-as-a-link-opened.md).

The planted bugs named `links-*` take out those fixes, and the three earlier ones. Each is hunted by a story that is written for its kind of trouble. The random storm is too small for 20,000 cancels, and a later fault often cures a stream that is stuck.

The story of the starved source passed three times without its fix. At first its cargo came by link, in small parcels. Then its window had room for two. Then the destination kept the beginning of the second, which is enough by itself.

## What it leaves out

There is no consensus, so no node lags. The network has delay and silent cuts, but no loss of packets, and only the couriers' own cap limits its rate.
Boats carry a load's bytes, and not a drive's files. Exports under a cap are let in by a stand-in for the leader, which never gives up on missing control.
