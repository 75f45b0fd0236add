# `status` never counted down the wait of an idle restored region

- Kind: wrong answer
- State: fixed
- Test: `node.TestTheWaitOfARestoredRegionCountsDownThoughNobodySendsAnOrder`

## How it showed
In the outside check's `revoked-keys` (seed 1481218557), `status` said for a minute and a half that the region must run for 20 s more. An operator who believed it would never have reopened the region.

## What caused it
It went by the elapsed time of the last entry that the ledger had applied, and a fenced region with no orders applies none. The list of open invitations used the same stale time.

## How it was fixed
Both now use the region's running time. The node keeps no copy of its own.

## What it cost
Nothing.
