# A forged payment that is given back after the cure is taken again

- Kind: lost data
- State: open
- Test: `audit.TestAMemberIsNotChargedForAForgedPaymentThatSheGaveBackAfterTheCure`

## How it showed

Cai refunded a forged payment of 80 between the cure and the corrections. The correction then took 80 of her own.

## What caused it

Confirmations list only closed generations, so the draft cannot see that refund.

## What was tried

Refunds from before the cure are spared. Nothing was built for later ones. The ledger knows their sum and could spare it, but it would then
have to take the forged money back, and change the booked loss, whenever such a refund was returned. The deep audit would have to follow that.

## Known issue

A member who refunds a forged payment after the cure for stolen keys is charged for it all the same. Freeze the listed accounts at once, and
make good any such refund with `reconcile --corrections`.
