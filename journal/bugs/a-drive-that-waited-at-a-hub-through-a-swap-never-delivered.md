# A drive that waited at a hub through a swap never delivered

- Kind: crash or hang
- State: fixed
- Test: `drive.TestARelayLoadsAfreshWhatTheSourceLeftUnderRetiredKeys`

## How it showed

A tester, which was a model, left a drive of 9,000 payments at a hub while their source swapped in a spare. The hub got them again under the new keys, but its loads said that they were aboard. None was credited in three rounds.

## What caused it

[The fix for a source's own load](a-drive-loaded-before-a-swap-never-delivered.md) missed a relay's, which counted the source's parcels as loaded whatever their epoch.

## How it was fixed

The manifest gives the other regions' epochs too. A parcel of an earlier one stands only for its very bytes, so the relay adds any other that it holds. Its logbook had the same fault, and now forgets a source's records when that source's epoch changes.

## What it cost

Such a drive carries both copies.
