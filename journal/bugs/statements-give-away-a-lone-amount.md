# Statements give any stranger the amount of a lone payment

- Kind: security
- State: open
- Test: `api.TestAStrangerCannotLearnTheAmountOfALonePaymentToAnotherRegion`

## How it showed

A caller with no key fetched a region's notices, and read the exact amount of its one payment to another region.

## What caused it

Statements carry each pair's totals in the clear, and every node gives them to anyone. Their digests have no salt, and parcels' labels and sizes [tell more](../../docs/threat-model.md#what-others-can-learn-of-a-payment).

## What was tried

Nothing. Closing the route would not be enough, since every drive and relay carries statements. They would have to be sealed to regions and officers, and parcels padded.

## Known issue

When few payments pass between two regions, anyone can learn their amounts and roughly when they were made, though not who paid whom.
