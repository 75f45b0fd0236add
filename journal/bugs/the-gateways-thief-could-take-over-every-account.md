# The gateway's thief could take over every linked account

- Kind: security
- State: fixed
- Test: `audit.TestAConfinedKeyOnlyPaysAndOnlyUnderALimit`, `audit.TestAConfinedKeyAddsNoKeyAndEndsNoLimitAtAPurse`, `ussd.TestAnEarlierReleasesFileIsEncryptedWhole`, `ussd.TestAKeyThatWasLinkedBelowLevel3IsConfinedThoughItsPhoneNeverDials`, `ussd.TestAnOrderOnItsWayAsTheLimitEndsIsNotPaid`

## How it showed

The documents admitted it. Whoever copied the gateway's directory could add keys, revoke the member's, and end her limit in a day. An order that was on its way as a limit ended was paid.

## What caused it

The keys were in the clear, and the ledger did not know a phone's key from another.

## How it was fixed

The files are encrypted under a master key with a passphrase. From level 3 each key [confines itself](../gateway-keys.md) to paying under a limit.

## What it cost

A passphrase for the gateway, and a new kind of order. A phone cannot be linked to a travel purse, and cannot be left as an account's last key by a revocation.
