# The wallet said "Nothing was paid" of a payment that the browser had sent twice

- Kind: wrong answer
- State: fixed
- Test: `web.TestABusyAnswerToTheBrowsersOwnRepeatDoesNotSayThatAnOrderFailed`

## How it showed

A tester of the clients suspected it, and a test showed it in Chromium, with staged answers. A payment was made, and its connection broke. The browser sent it again by
itself and was told `busy`. The wallet's next attempt was told `fenced`, as after a restore, and it said "Not accepted. Nothing was paid".

## What caused it

The wallet took `busy` to mean that no copy had been carried out. A page is not told of the browser's own repeat, whose answer speaks only for itself.

## How it was fixed

`busy` leaves an order in doubt, as silence does. A node looks for an order's receipt before it declines it, so the repeat itself is declined only if the books
lack the order. The region would have to be restored, or reopened with the first copy still on its way, around that one request.

## What it cost

An order that meets a busy node and then a fence is "Not confirmed yet" while the fence is up, where it was "Not accepted". The fence turns its cancellation away too.
An order that named the generation before the restore is not signed again after a busy answer, so it ends as "Cannot be confirmed", even if it was never paid.
Only one that met a hold with no restore, or that already named the new generation, can be called off once the region reopens.
