# On a region's first day, a rollback that showed no outage gave out an account number again

- Kind: wrong answer
- State: fixed
- Test: `ledger.TestARollbackWithinARegionsFirstDayGivesOutNoNumberAgain`, `ledger.TestARehearsalNumbersSoManyAccountsInOrderThoughItHasBeenOff`, `cli.runbook.txtar`

## How it showed

An hour after its founding, a region's machines went back to an earlier state, clocks and all. The next account had the number of one that it had forgotten.

## What caused it

[Numbers were drawn at random](rollback-gives-out-a-number-again.md), except while a region was under a day old, had never been off and was in its first generation. That was for the
drills and many tests, which address a crowd as accounts 1 to N. It also meant that a stall before they had opened their accounts could fail them.

## How it was fixed

The choice is made at founding, and no clock or outage bears on it. A charter may say `numbered_in_order`, and the networks that tests, drills, the simulation and the demo
lay out do. `init charter` cannot, so a network that is founded as the runbook says draws every number, and so does that of the outside check. Whoever signs a charter that
has the field is told that it is for a rehearsal.

## What it cost

The charter has one more field, which real ones leave out. Every member's address has ten digits, the first day's too.
