# A key at a page of an outcome denied the payment

- Kind: wrong answer
- State: fixed
- Test: `ussd.TestNoKeyAtAPageOfAnOutcomeMisreportsThePayment`

## How it showed

A plain phone paid in Arabic, and its outcome took two pages. The caller typed 0 for 00, and read that no new payment was made. It had been.
Turning the page of *Not confirmed yet* could also show the end of *Paid* or *Not paid*, without those words.

## What caused it

An outcome had always ended the session, so the gateway knew a payment only by the session's whole input. Pages let more input follow. And a turn sent the order again.

## How it was fixed

A payment is known by the inputs as far as the yes. A turn of the page sends and settles nothing.

## What it cost

Nothing. No release had it.
