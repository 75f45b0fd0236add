# A purse that was named again revived a revoked key

- Kind: security
- State: fixed
- Test: `ledger.TestAPurseThatIsCurrentAgainTakesOverARevocation`

## How it showed

A model acting as a tester revoked a key at a member's second purse. Home then founded a purse with the first one's keys, which named that one again. The revoked key paid from it.

## What caused it

Only a purse to which a key was new took over its revocation.

## How it was fixed

From level 3 a retired purse that becomes current takes over the same revocations as a new one.

## What it cost

Nothing.
