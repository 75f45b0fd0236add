# Loads kept failing behind inbound cargo, and --new failed for good

- Kind: crash or hang
- State: fixed
- Test: `drive.TestALoadFinishesThoughTheInboundCargoTakesMinutesToRead`, `drive.TestALoadTellsTheRegionOfNoEarlierCargoThatIsSettled`

## How it showed

With minutes of inbound cargo on the drive, each attempt at a load was cut off. After some 1,150 boats, `--new` sent a request
that was too large.

## What caused it

Every attempt read the inbound cargo again with the region's stream open, and the logbook kept all that was ever loaded.

## How it was fixed

A load reads the inbound cargo once. What is settled leaves the request and the logbook.

## What it cost

Nothing.
