# A recovery adds a key that was revoked first

- Kind: security
- State: fixed
- Test: `ledger.TestAPurseKeepsAndReportsTheRevocationOfAKeyThatItDoesNotKnow`

## How it showed

A tester, which was a model, suspected it from the code: a late hand-over would give the account to a phone that its member had since revoked.

## What caused it

Only `add_key` looked for the bar.

## How it was fixed

From level 5 a recovery to such a key is refused as `key_known`.

## What it cost

A thief who learns her new key before the hand-over can make her draw another.
