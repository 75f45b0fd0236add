# Statements give any stranger the amount of a lone payment

- Kind: security
- State: fixed
- Test: `api.TestAStrangerCannotLearnTheAmountOfALonePaymentToAnotherRegion`

## How it showed

A caller with no key fetched a region's notices, and read the exact amount of its one payment to another region.

## What caused it

Statements carry each pair's totals in the clear, and every node gives them to anyone. Their digests have no salt, and parcels' labels and sizes [tell more](../../docs/security.md#what-others-can-learn-of-a-payment).

## How it was fixed

A node gives statements only to the pass of a trustee, or of an operator, a treasurer or a registrar of any region. Anyone else gets the amendments, and is told that the rest is withheld.
[Drives and relays](a-drive-gives-away-a-lone-amount.md) still carry them in the clear.

## What it cost

`islandline audit` needs an officer's or a trustee's key, or a drive. So does whoever would carry a statement by hand, for a certificate under retired keys.
