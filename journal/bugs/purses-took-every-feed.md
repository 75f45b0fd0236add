# Another region's empty purses took every feed

- Kind: security
- State: fixed
- Test: `api.TestAnotherRegionsEmptyPursesCannotHoldEveryFeed`

## How it showed
A captured region opened 2,048 purses and followed each. No till of the region that it visited could then connect.

## What caused it
A full node takes a feed only from an account that has several, and purses cost their home nothing.

## How it was fixed
All purses together may hold a quarter of the feeds of each kind, shared fairly among their home regions. One purse may hold eight.

## What it cost
A node follows at most 2,560 travellers' wallets and 512 programs on purses. A purse has eight feeds, where it had 128.
