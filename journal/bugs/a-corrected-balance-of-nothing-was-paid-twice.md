# A corrected balance of nothing was paid twice

- Kind: lost data
- State: fixed
- Test: `api.TestABalanceThatWasPaidByHandIsHeld`

## How it showed

A tester, which was a model, followed the manual for a member who had wrongly been brought in as overdrawn: the treasurer paid her by hand, and corrected the file. The next `fund` paid her again.

## What caused it

The roll took "the run has paid her nothing" for "she has had nothing".

## How it was fixed

A row that is due is held if the treasury has paid its account in any other way, or an earlier account of that number. The file then says 0, or `owed`. It is held too if part of her history is out of reach.

## What it cost

Wages that the treasury pays before the opening balance need that answer. A plan reads the history of each unfunded account that has any.
