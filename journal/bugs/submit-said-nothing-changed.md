# Submitting an applied order said that nothing had changed

- Kind: wrong answer
- State: fixed
- Test: `cli.twins.txtar`

## How it showed

While the region was down, `submit` of an order that had been applied said "Nothing changed".

## What caused it

It took the file for an order that nobody else could have sent.

## How it was fixed

It says that this attempt changed nothing.

## What it cost

Nothing.
