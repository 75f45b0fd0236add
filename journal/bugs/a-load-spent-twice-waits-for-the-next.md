# A load that was spent twice is repaid only by the next

- Kind: lost data
- State: open
- Test: `audit.TestALoadThatWasSpentTwiceIsCollectedAtHome`

## How it showed

A model acting as a tester showed it on real nodes. A purse spent its 50.00 abroad, a restore forgot that, and it spent them again. The loop ended with `NOT COLLECTED`, and that treasury stayed short, though she had enough at home.

## What caused it

Home pays a purse's debt only out of what came back from it, since nothing but the other region's word shows the debt.

## What was tried

Home could offer the rest, up to the purse's loads, as it does for a retired one. With that change, `TestAPursesDebtBeyondWhatItSentHomeIsListedAndNotCollected` fails: a charge of 70 that the peer made up is taken whole from a member who loaded 40. [`recover` now goes on naming the debt](recover-said-done-with-a-debt-uncollected.md).

## Known issue

The treasury where the purse is held bears the debt until her next load. To book the corrections before the fence is lifted prevents it.
