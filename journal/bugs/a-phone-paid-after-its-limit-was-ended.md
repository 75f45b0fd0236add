# A plain phone paid after its limit was ended

- Kind: wrong answer
- State: fixed
- Test: `ussd.TestNoYesPaysOnceTheLimitIsEnded`

## How it showed

A model acting as a tester was offered 900 under a limit of 500. A registrar ended the limit, and the yes paid it all.

## What caused it

The limit was read only when the offer was made.

## How it was fixed

It is read before each sending. With no limit, a repeated yes calls its order off.

## What it cost

One more read. Below [level 3](../gateway-keys.md), an order that is already on its way as the limit ends can still be paid.
