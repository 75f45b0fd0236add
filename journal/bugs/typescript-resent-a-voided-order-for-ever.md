# The TypeScript client resent a voided order for ever

- Kind: crash or hang
- State: fixed
- Test: `typescript.TestTypeScript`

## How it showed

A payment and a refund were resent after a restore had forgotten them. Each was `unknown`, with the code `unknown`, and the manual said to go on until it was applied or refused.

## What caused it

An order in doubt hid the code of every `not_now`, though `before_restore` is for ever.

## How it was fixed

That code is kept, and the manual says what to do about it.

## What it cost

Nothing.
