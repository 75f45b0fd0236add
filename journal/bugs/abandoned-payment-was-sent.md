# A payment was sent after the buyer had abandoned it

- Kind: wrong answer
- State: fixed
- Test: `web.TestAPaymentIsNotMadeAfterItsFormWasLeft`, `web.TestBackFromAnotherPageDoesNotSendAPaymentThatWasLeft`, `web.TestAPageThatWasKeptForBackDoesNotCarryOnSending`

## How it showed

A buyer pressed Pay, saw nothing happen, left the screen and paid cash. The wallet then signed and sent the order. It also sent one when she came back
from another page by Back.

## What caused it

Nothing checked that the form was still open once the region had told the time. Only a change of fragment ended the sending, and leaving the page did
not.

## How it was fixed

An order is saved and sent only while its screen's signal is live, and that signal also ends the copies in flight. A page that is put away for Back
counts as left, and only a reload carries on sending.

## What it cost

Nothing.
