# Sales waited behind a flood at the tills of traders who had a purse abroad

- Kind: load
- State: fixed
- Test: `api.TestANodeOpensASliceOnceForAllTheAccountsThatItPays`, `api.TestAFeedOpensTheBooksForImportsOnlyIfItsOwnPursePaidOne`, `store.TestAWatchSaysWhetherItsAccountsOwnPursePaidAnImport`

## How it showed

A model acting as a tester unloaded 600,000 payments from an island where each of 600 traders had once loaded a purse. Five nodes shared three cores. No release had this bug.

| | Unload | A sale shown at the till, median / p99 |
|---|---|---|
| Before | 16.4 s | 1,330 / 4,658 ms |
| After | 1.8 s | 6 / 110 ms |

With no purses, 12,600 refunds from abroad did the same: 650 / 2,372 ms before, and 6 / 384 to 479 ms after. A build that read nothing for them had a p99 of 409 ms, so the rest has another cause, which was not found.
180,000 returned payments had a p99 of at most 200 ms, before and after.

## What caused it

To [say what a line means](../meaning-of-a-line.md), each feed read and opened the whole slice of every import from such an island, in a turn meant for sales. A refund or a load from abroad cost the same.

## How it was fixed

The ledger tells a watch when the account's own purse paid an import. For any other, a feed reads nothing. A history, or a line that does need its record, takes it from a memory of slices that all of a node's readers share.

## What it cost

About 15 MB on a node at most.
