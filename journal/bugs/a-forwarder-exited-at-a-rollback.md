# A forwarder of webhooks exited at a rollback

- Kind: wrong answer
- State: fixed
- Test: `webhook.TestARollbackThatLeavesTheHistoryShorterTakesBackWhatItLost`

## How it showed

A tester, which was a model, put all five disks back by one of a shop's payments. The forwarder exited with "the history has only 1 lines", and the shop kept the lost payment as paid.

## What caused it

A feed that resumes after a line that is gone is answered `not_found`. The forwarder took that for a revoked key. Its test's feed did not answer as a node does.

## How it was fixed

That answer begins a new round, which takes the lost lines back. An account that is really gone still ends the forwarder, at that round's first read. The pages and `history --follow` already knew both codes.

## What it cost

Nothing.
