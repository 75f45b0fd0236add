# An order that was not paid came back after a power cut

- Kind: wrong answer
- State: fixed
- Test: `outbox.TestNoPowerCutBringsBackAnOrderThatWasNotPaid`

## How it showed

`pay` said that nothing was paid, and the member paid in cash. After a power cut the order was in the outbox again, and `resend`
paid it.

## What caused it

Its removal was never synced, and a failure to remove it was ignored.

## How it was fixed

The removal is durable before the command speaks. If it fails, the command says that the order is still saved, and exits 5.

## What it cost

One more sync for each order.
