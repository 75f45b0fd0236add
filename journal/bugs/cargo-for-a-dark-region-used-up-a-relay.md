# Cargo for a dark region used up a relay's quota

- Kind: crash or hang
- State: fixed
- Test: `courier.TestCargoForADarkRegionMakesRoomForOneWithinReach`

## How it showed

A source's parcels for a region that nobody reached filled its quota at a relay. Its payments to a region within reach were then turned away for ever.

## What caused it

The quota is by source, and the first to come kept its place.

## How it was fixed

A source at its quota loses the newest parcels of its longest queue.

## What it cost

What is dropped is sent again later.
