# A drafter could hide parts of a reconciliation from its signers

- Kind: security
- State: fixed
- Test: `cli.TestNoSignedFieldOfADraftOrderCanChangeUnseen`

## How it showed

Two things were signed and not shown. A correction with an `OpenedBefore` of 1 read as a charge to an account, and fell on the treasury if that was opened after any outage.
A stop with no key and no freeze had no line, and kept the true stop of that account out of every later plan, so that a stolen key went on working.

## What caused it

The words left those out. The test that changes each field passed all the same, since the words include the order's digest, which changes with any field.

## How it was fixed

Both are shown, as is every `Spent`. The test leaves the digest out of what it compares.

## What it cost

Nothing.
