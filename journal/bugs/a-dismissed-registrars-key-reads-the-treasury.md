# A dismissed registrar's key goes on reading the treasury

- Kind: security
- State: fixed
- Test: `ledger.TestADismissalEndsATreasurersAllowanceAndAnOfficersKeyThatReads`

## How it showed

A tester, which was a model, suspected it from the code, and the judge of rights showed it, for a registrar whose own key a treasurer had added as a reader.

## What caused it

A suspension revoked such a key. A dismissal looked only at treasurers.

## How it was fixed

Both go through `endOffice`, from the switch to level 5.

## What it cost

Nothing.
