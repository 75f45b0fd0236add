# The purse of a forgotten account was frozen for good

- Kind: lost data
- State: fixed
- Test: `audit.TestThePurseOfAForgottenAccountStaysSpendable`

## How it showed

Eve opened an account and loaded a purse, and her home then lost that part of its history. After a rotation of its keys and a restart, the
purse was frozen for ever, though no key had been stolen.

## What caused it

A restart after a rotation puts every purse in doubt until its home restates it, and a home cannot restate an account that it has forgotten.

## How it was fixed

A home now ends its restatement with a record that says so. Once the purse's region has that record and all before it, it thaws the purses
that were left out, unless the restart was a cure for stolen keys.

## What it cost

One new kind of control record, sent once to each peer in each generation.
