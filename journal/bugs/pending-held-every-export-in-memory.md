# `pending` held all of a firm's exports in memory

- Kind: crash or hang
- State: fixed
- Test: `cli.TestPendingExportsArePrintedPageByPageAsOneList`, `cli.TestAListOfPendingExportsThatBrokeOffDoesNotLookWhole`

## How it showed
By reading. After weeks of a split a firm may have millions of payments on their way, and the command printed nothing until it held them all, twice over.

## What caused it
It gathered every page, to print one table or one JSON array.

## How it was fixed
Each page is printed as it comes. The array is still one, and is left unclosed if a page fails.

## What it cost
The columns may shift from one page to the next.
