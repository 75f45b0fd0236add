# After a change of keys, an export passed its cancel

- Kind: wrong answer
- State: fixed
- Test: `courier.TestExportsWaitForControlThatAwaitsAStatementAndNotForAForgery`

## How it showed

Cargo under retired keys held a cancel, and then its export. The cancel was skipped, since the new keys had no room to vouch for it, and the export was paid.

## What caused it

The courier took control records that are [not vouched for](retired-keys-forge-what-is-still-at-sea.md) as a forgery, for which exports must not wait. But the
new keys have said that records exist at those indexes.

## How it was fixed

The exports that came with them wait until those records have arrived.

## What it cost

Those exports wait for the source to send its control records under the new keys.
