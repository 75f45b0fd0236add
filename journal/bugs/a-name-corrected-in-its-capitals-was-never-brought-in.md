# A name that was corrected in its capitals was never brought in

- Kind: wrong answer
- State: fixed
- Test: `api.TestAnAccountThatWasClosedUnfundedIsOpenedAgainOnlyIfTheFileSaysSo`

## How it showed

A tester, which was a model, closed the unfunded account of "Ann Mcdonald", and wrote "Ann McDonald". No step would open her, and all exited 0.

## What caused it

A row kept its closed account while the names agreed, and capitals did not count.

## How it was fixed

Capitals count, for an account that nobody had claimed. A row with a balance whose account was closed unfunded is a fault until it is deleted, or says `owed`, which opens a new one.

## What it cost

Such a row was only a warning, so a file that has one needs that edit.
