# A wallet showed a load twice as it opened

- Kind: wrong answer
- State: fixed
- Test: `web.TestALoadShowsOnceWhileItsPursesHistoryIsUnread`

## How it showed

The outside check's `travel` found it, run by a model. A boat had credited a load, and home had not heard. For a moment the wallet showed 40.00 as ready to spend, and as on its way.

## What caused it

The purse's balance was drawn before its history was read. Only the history says which loads have arrived.

## How it was fixed

While home has anything on its way to that island, the list shows a reachable purse's balance only once its history has been read as far.

## What it cost

The purse says "Looking…" for one more round trip, or for as long as its history cannot be read. Its own screen still has the balance.
If the island goes out of reach between the two reads, the load still shows twice until it is back.
