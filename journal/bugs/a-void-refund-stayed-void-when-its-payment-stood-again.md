# A refund that level 1 had made void stayed void when its payment stood again

- Kind: lost data
- State: fixed
- Test: `losses.TestStoriesThatOnceWentWrongEndWell`

## How it showed

In one of 110,000 random stories, a correction of level 1 took a refund from a buyer, because neither region's books had her payment. A later restore remembered the payment, and she was charged for it.
The trader then kept the price of a sale that he had refunded.

## What caused it

A payee's target was the payment less its refunds, and a void refund counted as never made.

## How it was fixed

The target now takes off void refunds too, so an adjustment sends that much again. It rests on the payer's region's word, so the trustees approve it by name.
A claim leaves that sum out. Without that, a part refund went to and fro for ever.

## What it cost

Nothing.
