# A retry from a replaced purse paid again

- Kind: lost data
- State: fixed
- Test: `ledger.TestAnIDPaysOnceHoweverOftenThePurseIsReplaced`, `api.TestAPurseReplaysTheOrdersOfTheOneItReplacedAndShowsItsBalanceOnlyToItsKeys`, `cli.TestScripts`

## How it showed

A model acting as a tester found it. A traveller paid from her purse, and lost the answer. Home then replaced the purse, for a top-up after the switch or for her ninth new key.
The same command under the same `--id` paid a second time. So did a payroll, and a plain rerun that the outbox should have stopped.

## What caused it

Ids, history and saved orders all belonged to an account number. Each command finds the purse afresh, and the new purse has another number.

## How it was fixed

From level 3 [all the purses of one address share their ids](../ids-across-purses.md), so the ledger replays the first receipt to any client and any of her keys.
An account names the purses that it replaced. A payroll reads their histories too, and the outbox counts their saved orders as the new purse's. The script is `replaced_purse`.

## What it cost

One scan of a small table for each order of a purse, and one row for each order of a purse that is not its address's first.
A region that has not activated level 3 still pays such a retry, since it must agree with its older nodes.
For 25 days, a key that cannot read the old purse must say that a payroll is new.
