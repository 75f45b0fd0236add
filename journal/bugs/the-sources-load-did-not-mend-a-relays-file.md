# The source's load did not mend a relay's damaged control

- Kind: crash or hang
- State: fixed
- Test: `api.TestTheSourcesLoadMendsARelaysControlThatIsPartlySound`

## How it showed

A model acting as a tester showed it on real nodes. One of several parcels in a relay's file of control was damaged. The source loaded the drive in full, and the voyage still delivered no export.

## What caused it

The load kept the file for its sound parcels. [An earlier fix](a-damaged-cancel-that-no-statement-counts-is-passed.md) held exports back for as long as it was there.

## How it was fixed

Once all its unsettled control is aboard in its own files, the source removes the relay's damaged one. An unload also passes damage whose records are all sound elsewhere on the drive.

## What it cost

A load by the source or the destination reads a relay's control once more.
