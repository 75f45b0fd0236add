# A column of hours was paid as money

- Kind: wrong answer
- State: fixed
- Test: `sheet.TestAnUnknownHeaderOverTwoColumnsOfNumbersIsRefused`

## How it showed

On the demo, a payroll headed `Account,Hours,Total` paid 37.50 to a worker whose total was 562.50. The total became the memo.

## What caused it

No heading was a known word for the amount. So the header was taken for a title, and the columns were read in the usual order.

## How it was fixed

Such a header is refused if most cells of the third column are numbers, unless one of the two headings is known. Refusing every unknown header would have refused all other languages.

## What it cost

A file with a foreign header, and bare numbers for memos, must have its columns renamed. A file with no header is still read by order.
