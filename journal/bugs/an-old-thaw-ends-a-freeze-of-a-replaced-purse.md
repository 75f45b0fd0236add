# An old thaw ended a freeze that named a replaced purse

- Kind: security
- State: fixed
- Test: `ledger.TestAThawDoesNotEndALaterFreezeOfAReplacedPurse`

## How it showed

A model acting as a tester found it. A thaw of a visitor's current purse got no answer. Another registrar froze her anew, at her replaced purse's address. `resend` then applied the old thaw, and she paid.

## What caused it

A freeze [spread to the current purse](../freezes-across-purses.md), but was noted as the last only of the purse that it named. So the thaw was not superseded.

## How it was fixed

From level 3 a purse that takes over a freeze takes over its name too, and gets a line even if it was frozen already. The deep audit follows that line.

## What it cost

One more line in a frozen purse's history.
