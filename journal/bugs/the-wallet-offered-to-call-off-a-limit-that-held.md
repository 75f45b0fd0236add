# The wallet offered to call off a limit that already held

- Kind: wrong answer
- State: fixed
- Test: `web.TestAWalletDoesNotOfferToCallOffALimitThatOnlyAwaitsTheFollower`

## How it showed

A model acting as a tester set a limit while the backup follower was away. The wallet offered *Call it off*, which could do nothing.

## What caused it

The outbox took `not_copied` for any other answer that leaves an order in doubt.

## How it was fixed

It notes that such an order has been applied, whatever its kind. The screen says so, and offers nothing.

## What it cost

Nothing.
