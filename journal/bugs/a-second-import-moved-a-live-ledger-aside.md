# A second import moved a live ledger aside

- Kind: lost data
- State: fixed
- Test: `migrate.TestANetworkOfTheFirstReleaseGoesOnWhole`, `migrate.TestANetworkOfTheSecondReleaseGoesOnWhole`

## How it showed

A model acting as a tester migrated a region and paid in it. The trustees then signed a second charter from the same books, with another cap.
`migrate import` with that moved the live ledger aside on all five nodes, failed on a stray rename, and did not say where the ledger was.

## What caused it

Any home whose charter differed from the one given, or could not be read, was taken for an earlier release's. Whether the region had opened was asked only after the move.

## How it was fixed

The import decides before it changes anything. It retires a ledger only if the home's charter is certainly an earlier release's, and refuses if that charter is damaged, or missing beside a ledger.
A home that has migrated takes another import, under either charter, only until its region has opened. Whenever a ledger is moved, the command prints where to, even if it then fails.

The other two commands that move a ledger were read for the same mistake. `recover` needs `--set-aside`, `init rejoin` needs the lineage to be named and the region to be up, and both print the folder.

## What it cost

A node whose own charter is damaged must be given that back before it imports.
