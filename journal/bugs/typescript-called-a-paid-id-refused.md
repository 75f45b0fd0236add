# The TypeScript client called a paid id refused

- Kind: wrong answer
- State: fixed
- Test: `typescript.TestTypeScript`

## How it showed

A model acting as a tester resent an id that the command line had paid, and was told `refused`. `format` also threw for an empty balance or an outgoing line.

## What caused it

The client ignored the receipt that comes with a conflict if only the deadline differs. `format` used the check that is meant for a payment's amount.

## How it was fixed

That receipt is the answer, as on the command line. `format` takes any whole number.

## What it cost

Nothing.
