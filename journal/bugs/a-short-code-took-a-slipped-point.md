# A short code took ten times the price

- Kind: lost data
- State: fixed
- Test: `sale.TestAShortCodeCatchesEverySlip`, `web.TestAWalletCatchesASlippedPointAtEveryPrice`

## How it showed

A model acting as a tester rang up 12.55, and typed its short code with 125.5. The wallet paid 125.50, and the till went on waiting.

## What caused it

The check is the amount modulo 251. Ten times a multiple of 251 is another.

## How it was fixed

The code of such an amount has a ninth character, which gives the number of its digits. Every other slip of the point already changed the check.

A new check for all amounts was rejected, since it would have ended every code that a shop's program makes.

## What it cost

One code in 251 is a character longer. A program that makes its own codes must add that character, or those codes are refused.
