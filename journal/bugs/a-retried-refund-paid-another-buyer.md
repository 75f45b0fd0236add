# A refund that was retried in a new purse paid another buyer

- Kind: lost data
- State: fixed
- Test: `cli.TestScripts/refund_replaced_purse`

## How it showed

A model acting as a tester refunded line 5 of a purse, and got no answer. The purse was replaced. The same command with `--id` then refunded line 5 of the new purse, which was another buyer's.

## What caused it

A line's number names no account, and an id that no purse had decided was taken for a new refund.

## How it was fixed

`refund --id` refuses an undecided id that is saved for another purse, or is dated before the new purse's first line.

## What it cost

One more read for a refund with `--id` in a purse that has replaced another. An undated id that is retried from another machine still cannot be told from a new refund.
