# Whoever sent an order learnt the payer's balance

- Kind: security
- State: fixed
- Test: `api.TestWhoeverSendsAnUnmarkedOrderWithNoPassIsNotToldThePayersBalance`, `api.TestOnlyAGoodPassOfThePayersEarnsTheBalanceAndABadOneStopsNoOrder`

## How it showed
A caller who held a member's signed order, and no pass of hers, was told her balance on the receipt, on its replay and on a refusal.

## What caused it
A receipt has the balance, and the routes that take orders asked for no pass.

## How it was fixed
The balance is given only with a pass of the payer's. A bad pass, or none, stops no order. The wallet, the command line and the Go client send theirs, and
a batch may begin with those of its payers.

## What it cost
A second signature to check, if the node has not seen that pass before. A program that shows no pass reads a balance of 0, with `balance_withheld`, and so do `resend` and `submit`.
The drills' gateways and tills have no pass, so the checker takes the balance from a later answer, and has the payer read each refusal for want of funds. It also demands that a pass earns the balance, and that nothing else does.
