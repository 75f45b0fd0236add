# The deep audit failed sound books after the time went back

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAnOrderThatExpiredWithItsEraIsNoFinding`, `audit.TestACapThatWasSetInAFalseFutureAndKeptPasses`, `audit.TestWhatWasDeliveredBeforeACapMakesNoRoomUnderIt`

## How it showed

A region's date went back. The audit then called a rightful `expired` an undeserved refusal, and said that a cap had been broken which was kept. Those books would have failed for ever.

## What caused it

The audit's new checks of refusals and caps went by dates alone. An order also expires with its era, before its date. And a delivery that made room under a cap
could bear an earlier date than the cap, with no line in between to show that the time had gone back.

## How it was fixed

An `expired` order that names an era, and whose date had not passed, is counted as not judged. The books now note how many slices had been archived when
each cap was set, and a delivery counts if its outcome came in a later one. The audit no longer follows the clock.

## What it cost

One row for each cap. The audit takes that on the books' word, as it did the date of a delivery.
