# Some headings in other units are read as sums

- Kind: wrong answer
- State: open
- Test: `cli.TestAHeadingInAnUnknownUnitIsRefused`

## How it showed

A model acting as a tester previewed payrolls headed `Payment in yen`, `Total in lakhs`, `Net YTD`, `Payment ID` and `Amount (10000s)`. Each column was read as sums of the currency, as in 5bbbacc2.

## What caused it

A heading must have only known words if it has one of the amount's own names. "Payment", "total" and "net" are not among those, and most numbers are passed over.

## What was tried

[Known words, a list of units, and then both](headings-were-refused-for-words-and-not-for-units.md). Each tester found headings that were wrongly read, and others that were wrongly refused, such as `Betrag (brutto)`.
Only a demand for one exact heading would end both, and that refuses files that the last release pays.

## Known issue

Head the column `amount`, and check the total that the preview shows.
