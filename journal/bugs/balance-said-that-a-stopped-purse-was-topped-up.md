# `balance` said that a purse was topped up, though it had stopped asking

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts`

## How it showed

A tester of the clients sent a purse home from the island where it was. `balance` at home went on saying "It tops up holm", and the purse stayed empty. `books.txtar` shows it.

## What caused it

That order stops the purse from asking, and home is not told. The command gave home's consent as if it were the whole allowance.

## How it was fixed

Home says only what it knows: that it tops the purse up if it is asked, and where to see whether it will be. `purse home` says that the asking has stopped.

To end the allowance at home when the money arrives was not done. A homecoming does not say which terms it has seen, so it could end newer ones.

## What it cost

Nothing. The API's answer at home is as it was, and api.md says what it means.
