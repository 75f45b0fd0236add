# Past sales showed one day's totals under other dates

- Kind: wrong answer
- State: fixed
- Test: `web.TestPastSalesAreNotShownUnderOtherDates`

## How it showed

A model acting as a tester changed the dates. The old totals and download stayed.

## What caused it

The screen did not give its results to the search form.

## How it was fixed

It does, and the form hides them while its fields differ.

## What it cost

Nothing.
