# A refund that was retried in a new purse paid another buyer

- Kind: lost data
- State: fixed
- Test: `cli.TestScripts/refund_replaced_purse`

## How it showed

A model acting as a tester refunded line 5 of a purse, and got no answer. The purse was replaced. The same command with `--id` then refunded line 5 of the new purse, which was another buyer's.

## What caused it

A line's number names no account, and an id that no purse had decided was taken for a new refund.

## How it was fixed

An id that is neither decided nor saved on this machine needs the payment's time, as `--received`. The first fix went by the id's date, and so missed an undated id that was retried from another machine.

## What it cost

A script that chooses its own ids must give the time too.
