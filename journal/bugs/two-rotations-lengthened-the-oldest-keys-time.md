# Two rotations in one split lengthened the oldest keys' time

- Kind: security
- State: fixed
- Test: `ledger.TestKeysRetiredTwoRotationsAgoForgeNoIndexOfTheKeysAfterThem`, `ledger.TestAThiefCannotSetTheLimitOfARotationToCome`, `ledger.TestAStatementOpensAfterAnyNumberOfRotations`, `certificate.TestAStatementOfTheEarlierFormatIsCalledOlder`

## How it showed

A region changed its keys twice while a peer heard no statement. The first keys then forged an export in the place of one that was written after they were retired, and it was credited.

## What caused it

A statement gave the streams' sizes at the last rotation only, so all older keys shared that limit. Those two numbers had also been added without a new version, so an older statement was called malformed.

## How it was fixed

A statement lists each rotation of whose time the peer may still lack something.

## What it cost

Statements are now of version 3, and one of version 2 is refused as older. A statement lists at most 16 rotations for a peer, so keys that are older still, with no statement heard in all that time, share the limit of the first of those.
