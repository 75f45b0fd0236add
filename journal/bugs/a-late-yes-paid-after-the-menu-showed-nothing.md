# A late yes paid, after the menu had shown no payment

- Kind: wrong answer
- State: fixed
- Test: `ussd.TestAYesThatMetASilentRegionIsNotMadeByARepeat`

## How it showed

The region was frozen as a caller said yes. She was told to dial again, and the menu showed no payment, or an earlier one as *Paid*.
The operator then repeated her yes, and it was paid. By then she might have paid in cash.

## What caused it

The offer stayed on the disk if the region's time could not be read, and outlived her next session.

## How it was fixed

Such a yes ends as *Not paid*. A new session's menu withdraws the offer of any other.

## What it cost

A late repeat of an older session's PIN withdraws an offer too, and she must begin again.
