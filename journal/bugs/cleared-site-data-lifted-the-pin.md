# Clearing a site's data lifted the PIN

- Kind: security
- State: fixed
- Test: `web.TestClearingASitesDataLeavesAnOpenWalletOrTillNoKey`

## How it showed

A model acting as a tester cleared the site's data under an open wallet, which then paid with any PIN.

## What caused it

The page reopened its store, found no PIN, and still had the key in memory.

## How it was fixed

A page that finds another store [starts again](../screens.md#a-cleared-store-lifted-the-pin).

## What it cost

One more read as a page opens.
