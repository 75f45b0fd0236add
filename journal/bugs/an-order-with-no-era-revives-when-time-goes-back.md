# An expired order that named no era was good again when the time went back

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestAnOrderWithNoEraThatExpiredInAFalseFutureStaysExpired`, `ledger.TestOnlyADeadlineThatHasComeRoundAgainNeedsAnEra`, `api.TestAnOrderWithNoEraWhoseDeadlineComesRoundAgainIsKeptFromTheLogUntilItNamesOne`, `cli.clocks.txtar`

## How it showed

As for [any order](an-expired-order-is-good-again-when-time-goes-back.md), before there were eras.

## What caused it

An order need not name an era. A draft that is made far from any network named none, and another program may leave it out. Such an order
that was signed in a false future has the same bytes as one that is signed afterwards with the same deadline.

## How it was fixed

Each stamp carries the latest date that has been taken back. An order whose deadline is before that and has not passed is turned away as `era_needed`
if it names no era, or one yet to come. Its id stays free, and the answer gives the era to sign it with. Nodes keep such orders from the log.
A draft that is made out of reach takes its era from `--era`.

The simulation's and the drills' clients now name eras, as the shipped ones do. A quarter of the simulation's deadlines still name none, and its witness
fails any that revives.

## What it cost

After a false future of 400 days, a new order with a deadline and no era is turned away for up to 400 days, and must be signed again.
The wallet, the till and the command line name the era, but whoever drafts out of reach must be told it.
The formats of the log and the bookmark changed, and so did the protocol between nodes.
