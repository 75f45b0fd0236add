# A right outlives the key that gave it

- Kind: security
- State: fixed
- Test: `losses.TestNoRightOutlivesAMembersKey`, `losses.TestNoRightOutlivesAnOfficersKey`

## How it showed

Testers, which were models, found single cases. A judge, written by another model, then played every lasting thing against every way to lose a key.

## What caused it

Most grants did not record the key that made them, and each way to lose a key had its own list of what it ends.

## How it was fixed

From level 5 each grant records its giver, and a revocation, a recovery, a suspension and a dismissal all pass through `endGrants`. See [the decision](../grants-end-with-their-keys.md).

## What it cost

One table. Each case has its own file, with what it cost.
