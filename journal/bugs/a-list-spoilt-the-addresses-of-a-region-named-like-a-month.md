# A list spoilt the addresses of a region named like a month

- Kind: wrong answer
- State: fixed
- Test: `sheet.TestAnAddressInARegionNamedLikeAMonthIsNoDate`

## How it showed

A tester, which was a model, listed 1,000 members of Marwick. One address in 60 gained an apostrophe, and `ussd link --file` refused the list.

## What caused it

"mar" and any letters was a month, so an address whose check had only digits looked like a date.

## How it was fixed

Only a month's name or its short form is one, in the pages too. A region may still be called May, so every reader drops that apostrophe from an address, a number or a phone.

## What it cost

Nothing.
