# The console forgot a freeze or a recovery that was not confirmed

- Kind: lost data
- State: fixed
- Test: `web.TestThePagesBelieveNothingThatARestoreForgot`

## How it showed

A model acting as a tester found it, before any release had it. With the follower dead, a freeze was in force and the console said only that the island was not answering. After a restore the desk listed nothing, and the account paid.

## What caused it

The console kept such an order only once it had the receipt, which now waits for the follower.

## How it was fixed

It keeps the order before sending it, and drops it if the region declines. It shows the region's own words for `not_copied`. The wallet already kept its removals first.

## What it cost

After a restore the desk may list an order that never arrived.
