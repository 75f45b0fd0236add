# After many power cuts, most of a sound drive was skipped

- Kind: crash or hang
- State: fixed
- Test: `courier.TestADriveIsTakenWholeAfterWeeksOfNightlyPowerCuts`

## How it showed

A region had been off 16 times since its last boat. Of its next drive, which had no gap, one parcel was taken and the others were skipped as early. The operator was told to wait for the next cargo.

## What caused it

A slice whose [outages cannot be compared](two-histories-are-credited-across-a-gap.md) waits for the one before it. Parcels are taken in many at once, so that one was still in flight.

## How it was fixed

Such a parcel is tried again as soon as the one before it, of the same drive or link, is done.

## What it cost

Nothing.
