# The example shop asked again for a payment that a correction had made good

- Kind: wrong answer
- State: fixed
- Test: `typescript.TestTypeScript`

## How it showed

A model acting as a tester paid an order from abroad, restored the region and corrected it. The page said "Waiting for payment" for good.

## What caused it

The shop dropped a forgotten payment, kept no doubt, and ignored corrections.

## How it was fixed

An order remembers a forgotten export, and its correction pays it. Until then the page says to ask. A corrected payment that no order knows puts the unpaid orders of its price in doubt.

## What it cost

Nothing.
