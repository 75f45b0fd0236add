# A roll in Arabic digits was refused

- Kind: wrong answer
- State: fixed
- Test: `roll.TestARowIsReadRightlyOrRefusedAsPeopleSaveIt`, `membersearch.TestACardIsFoundFromAnyKeyboard`, `payroll.TestARunThatIsNamedOnAnotherKeyboardIsAlike`

## How it showed

A tester, which was a model, typed a roll on an Arabic keyboard. Every row was a fault, and the advice was to delete it.

## What caused it

Only amounts knew other digits. Numbers, phones, debts, searches and addresses each had their own idea of a digit.
So a payroll whose run was named again in other digits was a new run, and after six days would have been paid with no question.

## How it was fixed

Package `plain` gives typed text one form, for all of those. Such a run now holds its rows. The keys of member numbers and the names of runs are [as they were](../roll-holds.md#plain-text).

## What it cost

Nothing.
