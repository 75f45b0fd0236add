# A load showed twice when its island went out of reach

- Kind: wrong answer
- State: fixed
- Test: `web.TestALoadShowsOnceThoughItsIslandGoesOutOfReachBeforeItsHistoryIsRead`

## How it showed

A model acting as a tester had the purse's island go out of reach between the wallet's reads of its balance and its history. The load was both in the purse and on its way.

## What caused it

Only the history says which loads a balance holds, and the wallet waited for it only while the island answered.

## How it was fixed

While a load is on its way and the purse's balance is newer than its history, the wallet shows no sum for the purse, and says that the load may have arrived. A homecoming has a like note while home's history is unread.

## What it cost

In that case the purse's row has no sum until either island is heard from.
