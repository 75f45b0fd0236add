# A mistaken vouch overruled the logs, and erased a payment

- Kind: lost data
- State: fixed
- Test: `consensus.TestNoVouchIsTakenForADiskThatASpareHasStoodInFor`, `consensus.TestATrueVouchIsTakenHoweverSoonAfterAStartThePowerWent`, `cli.falsevouch.txtar`

## How it showed

A spare stood in for a node, and helped to acknowledge a payment. After a blackout the first machine came back, `status` asked for a vouch, and the
operator gave it. The payment was erased on all five nodes, though both of the others that were up had the spare's run in their logs.

## What caused it

A vouch overruled any log. It had to, since a sound disk that lost power just after a start could not show that the latest run in the log was its own.

## How it was fixed

A disk now names all its boots since it was last welcomed, and a welcome repeats that name. A vouch counts only where the latest welcome is for that very disk.
Each node tells a peer if its log objects, and the peer then neither asks for a vouch nor takes one. One that was taken earlier is not counted.

## What it cost

Formats: the log's records, welcomes, the bookmark and messages each carry one more number.
