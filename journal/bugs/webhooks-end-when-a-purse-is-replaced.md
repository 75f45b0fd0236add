# Webhooks ended when a purse was replaced

- Kind: crash or hang
- State: fixed
- Test: `cli.TestScripts`, `webhook.TestASuccessorKeepsItsPlaceBesideThatOfThePurseThatItReplaced`

## How it showed

A model acting as a tester found it. A purse's forwarder exited when the purse was replaced. Started again, it never told of the payment of a request that was already out. `webhooks_replaced_purse.txtar` plays both.

## What caused it

A retired purse still takes payments, but has no feed, and a forwarder followed one account.

## How it was fixed

When its feed is declined, the command looks for the successor, and checks it with home as any command does. The forwarder follows that, and reads each replaced purse every five seconds. It keeps the directory and secret that it had, with one more log for each purse.

## What it cost

The command reads the account before it creates its secret. A replaced purse's payment is told up to five seconds late. A successor that a restore forgets was [seen to later](webhooks-of-a-forgotten-purse-were-not-taken-back.md).
