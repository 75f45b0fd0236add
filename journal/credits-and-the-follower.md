# Credits and the follower

## The problem

A tester, which was a model, showed [a credit that went back to its payer](bugs/a-credit-from-abroad-went-back-after-a-restore.md). [The follower](waiting-for-the-follower.md) held back outcomes, but not the credits behind them. So for as long as it was away, every payment from abroad was shown to its payee, and could be undone by a fire with no trace.

## Two cures

Only the first was built. The second was attacked on paper.

| | Credits wait for the follower | The restored region decides the export afresh |
|---|---|---|
| How | A node proposes exports only while the follower keeps up | The source's question about a stranded export carries the export. That is its word that it took no outcome of the lost history, and never will |
| Covers | A follower that is awaited | Also a nightly backup, and a follower that was given up |
| Leaves | The follower's lag, as local payments do | A payer who cancels meanwhile, since she sees it pending for days. A deadline that has passed. A cap, which counts as full after a restore |
| New risk | None | A source that is restored too asks again about an export that it had refunded, and whose payer has paid again |
| Changes | No rule and no format, so it holds at every level | A control record, a credit with no slice behind it, and all four judges. It would hold only after a switch |
| A backlog of 30 million | Goes on as before | Would come as control records, and leave a row each |
| Costs | No credit arrives while the follower is away | Nothing in ordinary running |

Neither is whole, so either needs the list of [what went back](bugs/a-recovery-kept-silent-about-what-went-back.md). The second gives the refund to any payer who cancels, which is the one who has the goods and wants the money. The first was chosen.

Two variants fell sooner. If the source refunds a stranded export and sends it again by itself, every program that pays again on `refunded` pays twice. If the trustees correct exports in flight, a backlog is 30,000 orders to sign.

**The manual said that links still bring credits while the follower is away. They no longer do.** Nothing settled with other regions meanwhile anyway, the alarm is the same, and `backup allow --none` ends the wait.

## When to wait

| Rule | Verdict |
|---|---|
| Stop once the follower has been silent for ten seconds | The tester's payment came within one. A follower that has all of an idle log looks the same dead or alive |
| Each slice waits until the follower has the one before | The first credit after its death still passes. And a node has only 2 MiB of slices in flight, so each of a flood's would wait out the follower's lag |
| Log the slice first, and credit it once it is copied | The restored books would hold the slice undecided, which is refused as stranded too |
| Hide the credit until it is copied | It is in the balance, so local payments would have to wait |
| **A run begins with an empty entry that the follower must copy, and then stays at most two seconds ahead** | Chosen |

A run lasts while a node has any exports under way. So a lone payment is credited only if the follower answered after it came, and a flood pays for one trip. Exports that a cap lets in are a run like any other.

What is left: a fire, or the follower's death, in the moment between its answer and the credit's copy, or within two seconds of a run. `GET /v1/copied` tells a shop, as it does of a local payment.

## What it costs

A lone credit takes one more entry of the log, and one trip to the follower. A follower that cannot keep within two seconds of a flood now sets its pace.

`drill flood --scale 0.2 --rate 300 --no-pin` imports six million certificates. It ran alternately with the wait and with that switched off, on six cores of a machine whose load was between 70 and 220. So it can show only a large loss, and showed none.

| Seed | Drain without the wait | With it | The follower's lag with it, 99th percentile |
|---|---|---|---|
| 1 | 48.3 s | 27.1 s | 620 ms |
| 2 | 28.2 s | 28.3 s | 456 ms |
| 3 | 34.6 s | 28.9 s | 391 ms |

An earlier pair, against release 0.4, took 29.8 s without and 31.1 s with. The lag stays under the second at which a run first waits.
