# A confirmed recall or confinement was forgotten by a restore

- Kind: lost data
- State: fixed
- Test: `order.TestEveryKindOfOrderSaysWhatItTakesAway`, `node.TestNoOrderThatMayTakeARightAwayIsConfirmedBeforeItIsCopied`, `losses.TestWhatWasConfirmedOutlastsAFire`, `ledger.TestARecallCanBeGivenAgainBehindTheFence`, `cli.recall_after_restore.txtar`, `ussd.TestAGatewayThatNeverStopsConfinesAKeyAgainAfterARestore`

## How it showed

Testers, which were models, stopped the follower, recalled a purse or confined a key, and got a receipt. After a restore the purse was topped up again, and the key could revoke its owner's. The judge then found the same of a purse that is emptied where it is held, and of a budget that is put back.

## What caused it

`order.Protects` was a list with a default. It left out a recall, which outlasts a restore only once it has left the region, and a confinement, which "a gateway repeats". A gateway remembered for ever each key that it had seen confined.

## How it was fixed

A table gives every kind of order its effect on rights, and a test fails for a kind that it lacks. A cap, and a reconciliation with a stop, wait too.
The command line keeps a recall until it is copied. From level 5 a recall passes the fence, as all that can be signed afresh does. A gateway looks at every key again when its region's history changes.

## What it cost

These orders are in force at once, but exit 5 while the follower is away. A gateway reads one account of each region every minute.
