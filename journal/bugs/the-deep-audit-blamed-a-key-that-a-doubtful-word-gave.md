# The deep audit called a member's own payment forged

- Kind: wrong answer
- State: fixed
- Test: `losses.TestStoriesThatOnceWentWrongEndWell`

## How it showed

In one of 100,000 random stories a thief forged two words about a purse. The second listed the member's new key, as did a true load that it outranked. She paid with that key, and the audit found a forged order.

## What caused it

The audit cannot tell whether the last word of a closed generation was followed, unless a line shows it. Here it put the line down to the load, and then held the purse to the thief's first word.

## How it was fixed

A key that a purse's lines have given it may spend if either word lists it: the last that must have been followed, or a later one that may have been.

## What it cost

Nothing.
