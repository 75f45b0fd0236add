# A relay never offered a skipped parcel again

- Kind: crash or hang
- State: fixed
- Test: `courier.TestARelayOffersASkippedParcelAgainOnTheSameLink`

## How it showed

A destination skipped a relayed parcel while it was fenced. The fence came down, all links stayed up, and the parcel never arrived.

## What caused it

The call counted the parcel as sent for as long as it lasted.

## How it was fixed

The stream rests, as a source's own does, and is then offered again. The relay keeps the parcel if the cause will pass.

## What it cost

Nothing.
