# A stolen key's junk held older exports on a ferry for good

- Kind: crash or hang
- State: fixed
- Test: `api.TestARelaysJunkUnderKnownKeysHoldsBackNoExportUnderOlderOnes`

## How it showed

A tester of boats and relays found it on real processes. An export was loaded, its source rotated a key, and a thief with one node's key had a relay keep a parcel of junk control.
In four voyages the export was never credited, and each unload said that an amendment might be missing.

## What caused it

[An earlier fix](a-relay-dropped-a-cancel-after-a-rotation.md) held exports behind any newer control that a relay left and that was called forged, even if the destination knew its keys.

## How it was fixed

The unload works out the charter from the office's and the drive's amendments. If that names the control's keys and the destination has got as far, the control is junk, and holds nothing back.

## What it cost

One more request in an unload that meets such control. If it fails, the exports wait for the next unload. No format changed.
