# A retried refund named the wrong payee

- Kind: wrong answer
- State: fixed
- Test: `cli.replaced_purse_refund.txtar`

## How it showed

A model acting as a tester found it, before any release. A purse refunded its line 3 under an id, and was replaced. The same command then said that it had refunded the payer of the new purse's line 3, who got nothing.

## What caused it

`refund` read the line in the current purse, and printed its payer beside the old purse's receipt.

## How it was fixed

With `--id`, it first finds the purse that paid under that id, and reads the line there. Below level 3 it also signs the retry for that purse.
The ledger still replays the receipt. To call two purses' refunds different would tell a true retry that its id is another order's, and invite a second refund.

## What it cost

A few more reads for `refund --id`. A key that may not read the old purse learns only when the id was used, and exits 5.
