# `resend` forgot a refusal before it had printed it

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts`

## How it showed

A tester of the clients found it. `resend` learnt that a payroll was refused, and went on to wait for another order. The terminal closed. Every later `resend` said that every order
had had its answer, so nobody learnt that the wages were unpaid. `retries.txtar` shows it.

## What caused it

An order that was applied stayed in the outbox until that was printed. One that was refused left at once.

## How it was fixed

A refused order stays too, until the command has printed all its failures.

## What it cost

Nothing.
