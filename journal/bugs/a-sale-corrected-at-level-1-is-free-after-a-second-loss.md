# A sale that level 1 corrected could be free after a second loss

- Kind: lost data
- State: fixed
- Test: `audit.TestLossesFromBeforeTheSwitchEndAsTheyDidUnderTheRelease`, `losses.TestStoriesThatOnceWentWrongEndWell`

## How it showed

The loss search failed one of 100,000 fresh stories, 4,000 of each family from seed 2027010900000. A sale is paid from home, and the trader's region is rolled back. The member pays again from her purse.
Level 1's corrections credit the first payment, and pass it on to the purse. The history of her home that paid is then cured as a thief's copy. The trader has 15, and she has lost nothing.
If the cure's corrections came after the switch, the trader had nothing, though her purse's payment stood.

## What caused it

The loop closed for good every case of a sale that level 1 had settled so. When the first payment was undone, the purse kept what it had been given of it.
Level 1 also took that for a refund, and spared the trader.

## How it was fixed

The purse now owes what was passed on to it, for as long as that payment does not stand. The undone payment is judged like any other, so the trader gives up what he was spared.
That replaces a question which told the trustees to settle it by hand. No rule of the ledger changed. Without the fix, 21 of the new family's 125 stories end wrongly.

## What it cost

The adjustment names a payment by a number that no line has. Under the purse's own payment, it would have let the trader refund that twice.
