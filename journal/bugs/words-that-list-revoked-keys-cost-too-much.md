# Records that list revoked keys cost too much to apply

- Kind: load
- State: fixed
- Test: `store.TestNoEntryCostsMuchMoreThanItsSizeWhateverCameBefore`

## How it showed

An entry of 263 kB read and wrote 17 MB, over three times its limit.

## What caused it

Each revoked key that home lists has its row rewritten, and the row held every key that had signed the revocation.

## How it was fixed

The row holds eight bytes of each, and is read once.

## What it cost

A change to that row's format.
