# The command line guessed the era, and an honest order was refused for good

- Kind: wrong answer
- State: fixed
- Test: `cli.clocks.txtar`, `cli.doubt.txtar`

## How it showed

In an independent review. A region whose time had once gone back was silent for two seconds. A payment that was good until 2100 was then refused because "the order's time had passed", and its id was used up.

## What caused it

The command named the first era if the region was slow to tell the present one. It also asked for the time first and the era afterwards, so a deadline from a false future could get the era that followed.

## How it was fixed

It waits for the region as long as it would for a receipt, and takes the time and the era from one answer. If none comes it sends nothing, and says so.
A node reads its era before its time.

## What it cost

The Go client has `Time` in place of `Era`.
