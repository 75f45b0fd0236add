# Headings were refused for their words, and not for their units

- Kind: wrong answer
- State: fixed
- Test: `cli.TestAPayrollIsReadOnlyIfItCanMeanOneThing`

## How it showed

A model acting as a tester saw `Cents`, `Hours` and `Amount (000s)` read as sums. `Pay after tax` and `Invoice amount`, which 5bbbacc2 took, were refused.

## What caused it

[A heading with a word for money had to have only known words](a-heading-was-believed-for-one-word.md), and one with none was not judged at all.

## How it was fixed

Every heading is refused if it names a unit other than the network's currency, or dates. Currencies' codes come from ISO 4217.
One with a word for money must still have only known words, and more are known.

The first fix dropped that demand, for the list of units alone. Its tester, also a model, then had `amount_usd` paid, and `Amount (yen)`, `Pay grade` and `Hourly pay` read as sums.
No list of units is ever whole. A refusal costs a renamed column, and a wrong reading costs money, so the demand went back.
To demand a word for money would need no list of units, but would refuse every header in another language.

## What it cost

A heading with no word for money and no known unit, such as `Timer`, is read as the currency, as in 5bbbacc2.
Some sound headings, such as `Pay for hours worked` or `Amount ($)`, are refused, with the word that caused it.
