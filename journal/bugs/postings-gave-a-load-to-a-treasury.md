# A report's postings gave a purse's load to a treasury

- Kind: wrong answer
- State: fixed
- Test: `report.TestNoPostingCallsAPursesLoadAPaymentToATreasury`

## How it showed

In `postings.csv`, a member who had loaded her purse on another island seemed to have paid that island's treasury.

## What caused it

A load's line names account 0, as a payment to a treasury does. Only the list of large payments told them apart.

## How it was fixed

Both ask the export for its purpose, and write "own purse on" that island.

## What it cost

One more read for each line that names another region's account 0.
