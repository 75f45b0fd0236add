# A column of hours was paid as money

- Kind: wrong answer
- State: fixed
- Test: `sheet.TestAnUnknownHeaderOverTwoColumnsOfNumbersIsRefused`

## How it showed

On the demo, a payroll headed `Account,Hours,Total` paid 37.50 to a worker whose total was 562.50. The total became the memo.
A model acting as a tester showed the same with `Address,Gross,Net` and `Wallet;Hours;Amount`.

## What caused it

No heading was a known word for the amount. So the header was taken for a title, and the columns were read in the usual order.

## How it was fixed

A file is refused, naming both columns, if any row has a figure where its memo or name would be. Under an unclear header every number counts. Otherwise only one with decimals does, since a whole number is often an invoice's.
The plain heading `memo` settles it. Refusing every unknown header would have refused all other languages.

A first fix asked that most rows have a number, and that neither heading be known. It still paid the gross under `Wallet;Gross pay;Net`, and the hours in a file with no header.

A second tester still had the hours paid beside totals such as `562 kr` and `KSh 5,625`, which now count as figures.

That left `ADDRESS;40;600` with no header, and `R 562`. With no heading, whole numbers now count too, if they are half of the column. So does any word of up to three letters, unless it is known to be no currency, as `May` and `INV` are.

## What it cost

A file whose memos are such figures needs a header that says so. A total with a long and uncommon name for its currency is still taken for a memo.
