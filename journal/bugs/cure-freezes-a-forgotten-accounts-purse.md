# A cure for stolen keys freezes the purse of a forgotten account

- Kind: lost data
- State: fixed
- Test: `audit.TestThePurseOfAForgottenAccountOutlivesACureForStolenKeys`

## How it showed

Eve's home forgot her account in a restore, and later had its keys stolen. After the cure her purse abroad stayed frozen.

## What caused it

After a theft only home's new word can tell a member's keys from a thief's, and home no longer knows hers.

## How it was fixed

The registrars of the region that holds the purse can recover it, which ends its doubt. It cannot thaw by itself: a purse that the thief made up
looks the same in both regions' books.

## What it cost

The member must go to the registrars there, and again after any further cure.
