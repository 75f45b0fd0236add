# A roll's fault advised paying a registrar's decoy

- Kind: security
- State: fixed
- Test: `cli.members.txtar`, `api.TestARollFundsNoAccountThatSomebodyHoldsAlready`

## How it showed

Before the roll was opened, one registrar put a rich member's number on a friend's card. The treasurer's preview then said "Delete the row and pay that account by a payroll, or correct the card".

## What caused it

The roll trusts no card, but its advice did.

## How it was fixed

The fault says that one registrar can write any card, and that another officer must first ask the member whether the account is hers.

## What it cost

It is still advice. The ledger cannot know whose an account is, and a treasurer may pay anybody.
