# Retired keys minted at a region that was added later, or was fenced

- Kind: security
- State: fixed
- Test: `ledger.TestKeysRetiredBeforeARegionWasAddedMintNothingThere`, `ledger.TestAStatementThatCameBehindAFenceStillLimitsRetiredKeys`

## How it showed

Both regions held a statement by a peer's new keys, and credited what the old ones forged.

## What caused it

The statement set no limit. It said nothing about a region that did not yet exist, and behind a fence it was kept without being read, and so was never news again.

## How it was fixed

A new pair of streams begins with a limit of zero on all retired keys. A statement's limit is taken behind a fence too.

## What it cost

Nothing.
