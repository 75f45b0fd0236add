# Webhooks end when a purse is replaced

- Kind: crash or hang
- State: open
- Test: `cli.TestAForwarderTellsOfWhatAReplacedPurseIsPaid`

## How it showed

A model acting as a tester found it. A purse's forwarder exited when the purse was replaced. Started again, it never told of the payment of a request that was already out.

## What caused it

A retired purse still takes payments, but has no feed, and a forwarder follows one account.

## What was tried

Only on paper. The command would have to find the successor, poll each former purse, and keep one secret for them all.

## Known issue

The money goes home. Start the forwarder again, give the shop its new secret, and read the old purse with `history --account`.
