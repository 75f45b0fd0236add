# Full drives in a safe hid the loss of newer ones

- Kind: wrong answer
- State: fixed
- Test: `archive.TestDrivesInASafeStandForNoVolumeThatWentToOthers`

## How it showed

A tester, which was a model, kept three full drives in a safe, and lost the three that had the newer volumes. `status --wait` said healthy.

## What caused it

Every directory that was out of reach was credited with a copy of every volume.

## How it was fixed

If a node knows of three directories that were given a volume, no other is credited, so `archive_failed` is raised. The volume is still not called lost until those in the safe have answered, since another node may have put it there, or drives may have changed places.

## What it cost

The drives in the safe must be connected once before `backup refill` sends such a volume. A node that has read fewer than three copies still credits every directory that is away.
