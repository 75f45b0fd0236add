# The wallet showed a purse whose homecoming a correction had booked

- Kind: wrong answer
- State: fixed
- Test: `web.TestThePagesReadWhatACorrectionBooks`

## How it showed

A model acting as a tester had a restore forget a homecoming. After its correction, with the other island out of reach, the wallet showed the money both at home and in the purse.

## What caused it

The wallet's moves left out corrected lines.

## How it was fixed

A correction that credits or charges for a load, a homecoming or a payment between her own accounts is a move.

## What it cost

Nothing.
