# A trial of the labels that lost to a hedge cost a day without them

- Kind: load
- State: fixed
- Test: `web.TestATrialOfTheLabelsThatLosesToAHedgeIsMadeAgain`, `web.TestAWalletThatHasScannedOnceSinceEnrollingKnowsTheLabels`

## How it showed

The second test failed twice, on machines with a load of 600 and more. We found the cause by reading.

## What caused it

A wallet noted its day's trial as it began. If the region was slow just then, a hedge won, and the wallet hedged with no labels for a day. The test also set the wallet's usual wait while a page that could write over that was open.

## How it was fixed

Only a trial that fails is noted. The test sets the wait as each page opens.

## What it cost

Where a name with a label is never answered, and never refused either, each page's first request waits for its hedge.
