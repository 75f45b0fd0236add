# A thief's payment that a restore forgot was charged to the purse's owner

- Kind: lost data
- State: fixed
- Test: `audit.TestAMemberIsNotChargedForAThiefsPaymentThatARestoreForgot`

## How it showed

A thief put a forged 500 in Ada's purse and paid it abroad. The purse's region was then restored from an older backup. The corrections took her own 60, and left her owing the rest.

## What caused it

The region's own signature proved the export, and nothing asked whether the purse's home had been robbed.

## How it was fixed

Such a charge is left to the trustees if the purse's home has been cured of stolen keys since that generation began.

## What it cost

After both disasters, the trustees must judge all forgotten payments from those purses.
