# An officer's pass went in a hedge's URL

- Kind: security
- State: fixed
- Test: `web.TestAnOfficersPassIsNeverInAURL`

## How it showed

A model found it by reading the code. When the console hedged a read of a member's account, the URL bore the officer's pass. URLs are often logged, and her pass can do more than read.

## What caused it

The page chose where to put a pass by the route alone, and officers use members' routes too.

## How it was fixed

A key that the charter names as an officer's always goes in the header.

## What it cost

Such a hedge takes one more round trip, for its preflight.
