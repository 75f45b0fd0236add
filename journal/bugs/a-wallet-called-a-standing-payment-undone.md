# A wallet called a standing payment undone, and paid it again

- Kind: lost data
- State: fixed
- Test: `web.TestAPaymentThatALaterBackupBroughtBackIsShownAsPaid`

## How it showed

A model acting as a tester opened a payment's screen while an old backup was up. A later backup, which had the payment, was restored before the reopening. The wallet went on saying "Undone by a restore", and *Try again* paid again.

## What caused it

Only a payment that was done was ever asked about again.

## How it was fixed

The screen asks about a lost one too, and *Try again* asks once more before it offers anything.

## What it cost

*Try again* on such a payment needs the region's answer.
