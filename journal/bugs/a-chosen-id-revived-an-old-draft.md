# A chosen id made an old cap, recovery or thaw good again

- Kind: security
- State: fixed
- Test: `ledger.TestNoChoiceOfIDMakesAnOldDraftGoodAgain`, `ledger.TestASecondRegistrarCannotBringBackTheFreezeThatAnOldThawNames`

## How it showed

A newer order was given under all zeros, or under the id that an old draft named as its predecessor. The old draft was then carried out, and undid the newer.

## What caused it

An order named the one that it replaced by its id, which the drafter chooses.

## How it was fixed

It names a digest of that order's content, which nobody can choose.

## What it cost

The field holds a digest and not an id, so drafts made before the change must be made again.
