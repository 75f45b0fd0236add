# A second device was offered a namesake's account

- Kind: lost data
- State: fixed
- Test: `web.TestWhoeverSeesANewDevicesKeyCannotPassHisAccountOffAsItsOwners`

## How it showed

Someone who had seen a new device's key added it to an account of his own that bore the member's name. The device offered that account, whose money he could spend.
It is [the false recovery](registrar-faked-a-recovery.md) by way of another screen, which shows the same key. A till was linked in the same way.

## What caused it

The screen offered every account that listed the key, and left the member to tell them apart.

## How it was fixed

The member types the address that her other device shows, and only that account is offered, or one that the device has held before. Someone who can talk her into typing his address can still deceive her.

## What it cost

An address to type, once for each device.
