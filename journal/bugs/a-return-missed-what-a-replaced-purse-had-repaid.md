# A return missed what a replaced purse had repaid

- Kind: lost data
- State: fixed
- Test: `cli.repaid_by_a_replaced_purse.txtar`, `web.TestAPayeeWhoRepaidFromAPurseThatWasThenReplacedIsWarned`

## How it showed

A model acting as a tester found it. A payee repaid a mistaken payment by hand from her purse, and home then replaced the purse. A return gave no warning, and paid again.

## What caused it

[The check](a-payment-repaid-by-hand-was-returned-too.md) read her home account and her present purses.

## How it was fixed

The wallet and the command also read each purse that those have replaced.

## What it cost

One more read for each purse, before a return.
