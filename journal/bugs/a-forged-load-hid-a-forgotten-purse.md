# A forged load hid a purse that its home later forgot

- Kind: lost data
- State: fixed
- Test: `audit.TestAForgedLoadDoesNotHideAPurseThatHomeLaterForgets`

## How it showed

A thief with Skerry's keys opened Ada's purse with a forged load, which the cure undid. After the next backup she gave it an allowance, and revoked a phone.
Skerry was restored, no stop was drafted, and the phone spent her money.

## What caused it

Holm attached home's last word only for a purse that had never been loaded, since a load would prove it. That one proved nothing.

## How it was fixed

Once a home's keys have been made void, its last word is attached for every purse that is listed.

## What it cost

Confirmations to such a home are longer, and may have more pages.
