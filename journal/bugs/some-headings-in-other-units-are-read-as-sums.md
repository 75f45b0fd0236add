# Some headings in other units were read as sums

- Kind: wrong answer
- State: fixed
- Test: `cli.TestAHeadingInAnUnknownUnitIsRefused`, `sheet.TestOnlyTheColumnThatAPersonNamesIsTakenForTheAmount`, `web.TestATreasurerNamesTheColumnOfSumsToPay`

## How it showed

A model acting as a tester previewed payrolls headed `Payment in yen`, `Total in lakhs`, `Net YTD`, `Payment ID` and `Amount (10000s)`. Each column was read as sums of the currency, as in 5bbbacc2.

## What caused it

A heading must have only known words if it has one of the amount's own names. "Payment", "total" and "net" are not among those, and most numbers are passed over.

## How it was fixed

Only `amount` is believed. With any other heading the refusal lists the columns, and the clerk names one.

Tried before that: [known words, a list of units, and then both](headings-were-refused-for-words-and-not-for-units.md). Each tester found headings that were wrongly read, and others that were wrongly refused, such as `Betrag (brutto)`.

## What it cost

Files headed `Net pay` or `Betrag` need `--amount-column`. So does a title whose second cell stands over the amounts, since nothing tells it from a header.
