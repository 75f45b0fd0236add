# Headings were refused for their words, and not for their units

- Kind: wrong answer
- State: fixed
- Test: `cli.TestAPayrollIsReadOnlyIfItCanMeanOneThing`

## How it showed

A model acting as a tester saw `Cents`, `Hours` and `Amount (000s)` read as sums. `Pay after tax` and `Invoice amount`, which 5bbbacc2 took, were refused.

## What caused it

[A heading with a word for money had to have only known words](a-heading-was-believed-for-one-word.md), and one with none was not judged at all.

## How it was fixed

There is one rule for every heading: it is refused if it names a unit other than the network's currency, or dates. Currencies' codes come from ISO 4217.
To demand a word for money would need no list of units, but would refuse every header in another language.

## What it cost

A unit that is not known, such as `Timer` or `Amount (yen)`, is read as the currency, as in 5bbbacc2. `Amount ($)` is refused, since a charter gives its currency no sign.
