# Whoever sends an order learns the payer's balance

- Kind: security
- State: open
- Test: `api.TestWhoeverSendsAnUnmarkedOrderWithNoPassIsNotToldThePayersBalance`

## How it showed
A caller who held a member's signed order, and no pass of hers, was told her balance on the receipt, on its replay and on a refusal.

## What caused it
A receipt has the balance, and the routes that take orders ask for no pass.

## What was tried
A payer may [mark a payment as relayed](../relayed.md), and its receipt then has no balance. That does nothing for any other order.
The whole fix is to give the balance only with a pass. It has not been tried: the Go client, the wallet, the drills and the outside check all read balances from
receipts without one, and must change together.

## Known issue
Anyone who gets hold of a member's signed order, and sends it, is told her balance at that payment, unless she marked it as one to be relayed.
