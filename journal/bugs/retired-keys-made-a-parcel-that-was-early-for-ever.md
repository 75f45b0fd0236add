# Retired keys could make a parcel that was early for ever

- Kind: security
- State: fixed
- Test: `ledger.TestCargoUnderRetiredKeysNeverAwaitsAGenerationToCome`

## How it showed

A slice under retired keys, whose checkpoint reached into the next generation, was answered as early. A relay keeps such a parcel and offers it again, and holds back the true cargo behind it.

## What caused it

The generation was checked before the keys. That did no harm until relays began to keep early parcels.

## How it was fixed

Keys that are retired now were retired before any generation to come, so such a slice is refused for good, and the relay drops it.

## What it cost

Nothing.
