# An older tab destroyed the device's new key

- Kind: lost data
- State: fixed
- Test: `web.TestATabLeftOpenOnARemovedKeyDoesNotThrowAwayTheNextOne`, `web.TestATabLeftOpenOnAnOfferDoesNotThrowAwayTheNextKey`

## How it showed

A device was removed from its account and set up again. In a tab left open from before, "Set this device up again" or "Yes, use this account" then
destroyed the new key.

## What caused it

Both buttons wrote over whichever key the device held by then.

## How it was fixed

Setting up again puts aside only the key that the tab knows to be refused. No key is deleted: one that gives way joins a list in the same record, in
the same transaction, and the wallet offers a way back to it.

## What it cost

Nothing.
