# `recover` stopped at a fork that had been mended

- Kind: crash or hang
- State: fixed
- Test: `recover_after_a_mend.txtar`

## How it showed

A fork of the charter was mended, and a region was later lost. Its office held the charter by the other branch. With the trustees' signatures in hand, `recover` failed at every run:
"the region has not applied this amendment, and never will". The region stayed fenced.

## What caused it

The command gave the region every amendment from the first. A region that has mended a fork rightly refuses the other branch's.

## How it was fixed

It gives only those beyond the region's count, and always the newest.

## What it cost

One more request.
