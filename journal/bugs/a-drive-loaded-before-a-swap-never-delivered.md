# A drive that was loaded before a swap never delivered

- Kind: crash or hang
- State: fixed
- Test: `drive.TestCargoThatRetiredKeysSignedIsLoadedAfresh`

## How it showed

A tester, which was a model, loaded 9,000 payments, swapped in a spare, and loaded the same drive again. In three round trips none was credited, and every load exited 0.

## What caused it

A load kept the parcels that it found under the present charter's number, and a swap changes the epoch but not that number. A destination takes only a few records at a time under retired keys, and so never a whole parcel. The logbook of earlier drives had the same fault, after any change of keys.

## How it was fixed

The manifest gives the region's epoch. Parcels and logbook entries of an earlier one no longer count as loaded.

## What it cost

The first load after a change of keys writes all that is unsettled.
