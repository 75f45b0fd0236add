# Cargo went on resting after a fence was lifted

- Kind: crash or hang
- State: fixed
- Test: `courier.TestLiftingAFenceEndsTheRestOfThePeersCargo`

## How it showed
In the outside check's `spent-load`, with seed 3575335213, a stranded load came back 14 seconds after the fence was lifted, over a live link. After a fence of a day it would have been up to ten minutes.

## What caused it
A fenced region skips parcels, and their sender rests the stream for longer each time. Nothing told it that the fence was down.

## How it was fixed
A region ends its calls when a fence or a hold begins or ends, as it does for an amendment. Rests belong to a call, so the next one sends at once. That holds for relays too.

## What it cost
One more handshake with each peer, each time.
