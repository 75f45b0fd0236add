# A theft from a purse was not listed

- Kind: wrong answer
- State: fixed
- Test: `audit.TestAKeyThatAFullRowHasLetGoIsNotTakenForAThiefs`

## How it showed

`corrections` said that there was nothing to correct for a robbed purse, if its account had had 48 keys, or if home learned of the purse again only after it had restated the others.

## What caused it

Home gave no key history in either case.

## How it was fixed

It gives one in both. The history of a full row may lack keys, so it undoes no revocation, and the repayment is left to the trustees.

## What it cost

Nothing.
