# A key that a removed phone added still spends

- Kind: lost data
- State: fixed
- Test: `ledger.TestKeysThatARevokedKeyAddedUnseenGoWithIt`

## How it showed

A tester, which was a model, removed a stolen phone at a purse in a split. Before the boat, the phone added a key at home. That key emptied the account after all cargo had crossed.

## What caused it

Home revoked only the key that a report named, and nothing recorded which key had added another.

## How it was fixed

From the switch to level 5 a report says which word the purse had last heard. Home also revokes what the key added after that, even if the thief has since revoked the phone himself. See [the decision](../grants-end-with-their-keys.md).

## What it cost

A new control record, in slices of version 9. A key that she herself added with that phone, and that the purse had not heard of, goes too.
