# The relay's test rotated a key that need not have sealed the parcel

- Kind: weak check
- State: fixed
- Test: `courier.TestCargoAtARelayOutlivesARotationOfItsSourcesKeys`

## How it showed

In a full run of `make mutants` at ef968b82, the planted bug `relay-rotation-strands-cargo` survived a test that it named.

## What caused it

Only node 5 got a new key, and any node may seal the parcel. The source's link also stayed open, so it could send the cargo again.

## How it was fixed

All five keys are rotated, and the link is closed first. The relay is handed the amendment and the statement alone.
The planted bug is caught again.

## What it cost

Nothing.
