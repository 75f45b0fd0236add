# One peer's sweeps held up the waiting exports of every later peer

- Kind: security
- State: fixed
- Test: `ledger.TestOnePeersLongSweepDoesNotHoldUpAnothersWaitingExports`

## How it showed

An export that had room under its cap stayed waiting while the ledger went through another region's waiting runs.

## What caused it

Deferred work always served the lowest region that had any. Once waiting runs had no limit, a captured region could make a sweep as long as it liked, and begin it again with each cent that it acknowledged. Later regions' waiting exports, stranded exports and purses would never have had a turn.

## How it was fixed

Peers take turns, one entry each.

## What it cost

One more number in the ledger's summary.
