# Webhooks of a forgotten purse were not taken back

- Kind: wrong answer
- State: fixed
- Test: `webhook.TestTheLinesOfASuccessorThatARestoreForgotAreTakenBack`, `cli.TestScripts`

## How it showed

It is what [following a successor](webhooks-end-when-a-purse-is-replaced.md) left. `webhooks_forgotten_purse.txtar` plays it on real nodes.

## What caused it

A purse that a restore forgot refuses a read just as one does that the key may no longer read.

## How it was fixed

The forwarder asks, as a payer would, whether each account that it has told of exists, and takes back all the lines of one that does not. Its directory notes whose purses it is for, so it keeps its secret though it began at the forgotten one.
One that is started when its key has no account left in the region does the same before it exits. `webhooks_forgotten_account.txtar` plays that.

## What it cost

A look-up for each purse at every start.
