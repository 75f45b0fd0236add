# A purse does not know that a key is confined

- Kind: security
- State: fixed
- Test: `audit.TestAConfinedKeyIsConfinedAtAPurseToo`

## How it showed

The developer, a model, saw it while mending [a restore](a-restore-revives-a-revoked-plain-phone.md). At a member's purse, the gateway's thief can do what any of her devices can: spend each day's limit, or all of it if she has none, send it home, and revoke her other keys there.
If her home is then restored, it believes that revocation, and freezes the account if she has no other key. He can add no key and change no limit.

## What caused it

Loads and visitor changes list keys, and say nothing of their rights.

## What was tried

[Leaving the key out of the list](../gateway-keys.md#purses), which broke restores in two ways. Marking it in both records would cure it, and was not built.

## How it was fixed

From the switch to level 4, loads and visitor changes mark the confined keys, and the switch restates each purse that has one. `add_key` can give a key that is confined from the start. See [A purse reports home](../purse-reports.md).

## What it cost

One byte in each such record. A key that was added with every right, and confined later, has them all at a purse until that hears so.
