# A whole balance before a phone number was refused

- Kind: wrong answer
- State: fixed
- Test: `roll.TestAWholeBalanceMayStandBeforeAPhoneOrAStreet`

## How it showed

A spreadsheet saves 30.00 as 30. A roll's row `4,Dag,30,01595 555123` was then faulty, since it "may be one amount with a comma in it". One such row stops the whole file.

## What caused it

The rule was made for payrolls, where a memo follows the amount and seldom begins with a digit. Phones and streets usually do.

## How it was fixed

In a row with as many cells as the header, a phone is not taken for the rest of an amount. Nor is a house number with two words after it.

## What it cost

`30,12 Quay` is still refused, since it has the form of `30,12 KSD`.
