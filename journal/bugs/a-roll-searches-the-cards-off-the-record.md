# A roll's preview searches the cards off the record

- Kind: security
- State: fixed
- Test: `cli.TestScripts/members`

## How it showed

A tester, which was a model, had a treasurer preview a made-up roll of numbers. It gave the address on each card. A registrar's preview gave each member's opening balance. Neither was on record.

## What caused it

The plan quoted what the books hold for any row, to either office.

## How it was fixed

A row whose number is on another card no longer names that account. Only a treasurer, who can read the treasury's history anyway, is told what a member was funded with.

## What it cost

A registrar must search for that card, on record. A preview still shows that some card has a number, and whether one guess at a balance is right.
