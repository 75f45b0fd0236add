# One sale was paid from home and from a purse

- Kind: wrong answer
- State: fixed
- Test: `web.TestAFormThatWasOpenDoesNotPayFromAPurseWhatHomeHasPaid`, `web.TestAFormThatWasOpenDoesNotPayFromHomeWhatAPurseHasPaid`, `web.TestAPursePaysOnlyAfterAWarningWhenHomeFallsSilent`, `web.TestTwoTabsDoNotPayOneSaleFromHomeAndFromThePurse`

## How it showed

Two tabs or two devices had a till's code open. One paid it from home and the other from a purse, though both islands could be reached.

## What caused it

The two accounts are in two ledgers and share no id. The other account was asked only as the form was drawn, and a silent home was not mentioned.

## How it was fixed

It is asked again when Pay is pressed. If it is silent the wallet warns, and pays only at a press made with that warning on the screen. The outbox
also looks on the disk for another tab's order, just before it saves its own. That left [two devices that press together](home-and-purse-pay-in-the-same-moment.md), and
[one that goes past the warning](home-and-purse-both-pay-in-a-split.md).

## What it cost

One or two more reads for a sale on another island, whose form waits up to half a second for the other account.
If the other island falls silent while the form is open, a wait of some seconds and a second
press.
