# One new key in a restart had true payments taken back as forgeries

- Kind: lost data
- State: fixed
- Test: `audit.TestAKeySlippedIntoARestartDoesNotMakeForgottenPaymentsForgeries`

## How it showed

In an independent review. Skerry was rolled back and forgot that Ada had paid Cai 30. The restart was drafted by hand, with one new checkpoint key, and its signers were told that it was no cure for stolen keys.
The corrections took the 30 from Cai as forged, and left it with Ada.

## What caused it

Ledgers and the audit take a restart with any new key for a cure. Signers were told that only five new keys make one.

## How it was fixed

An amendment that raises a generation changes all five checkpoint keys, or none. Any other is refused by drafters, signers and regions alike.

## What it cost

A node cannot be replaced in the same amendment as a restart, which `amend` never drafted. A charter that holds such an amendment no longer opens.
