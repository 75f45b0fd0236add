# A contact could be changed without the PIN

- Kind: security
- State: fixed
- Test: `web.TestHistoryNamesBothSidesAndAPayeeBecomesAContact`

## How it showed

Whoever picked up the phone could save "Mother" with an address of his own. For another island the ledger gives no name, so the screen before paying showed only that one.

## What caused it

The PIN guarded orders, and a contact is none.

## How it was fixed

Saving a contact takes the PIN. Removing one does not, since it redirects nothing.

## What it cost

One more field.
