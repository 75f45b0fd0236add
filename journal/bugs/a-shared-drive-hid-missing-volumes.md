# A drive that two regions shared passed its check with volumes missing

- Kind: wrong answer
- State: fixed
- Test: `cli.archive_trade.txtar`

## How it showed

`archive verify` found no damage on a drive that lacked three of a region's volumes, of which no other sound copy was left in the archive.

## What caused it

It looks for gaps in the numbers, and another region's volumes had the same numbers.

## How it was fixed

A copy's name has its region, and each region's numbers are checked apart.

## What it cost

Nothing, since no release has written a copy.
