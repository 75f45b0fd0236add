# Junk that a relay left on a drive kept the true cargo off it

- Kind: security
- State: fixed
- Test: `drive.TestJunkThatARelayLeftOnADriveDoesNotKeepTrueCargoOffIt`, `drive.TestJunkThatARelayLeftOnADriveDoesNotKeepARelaysTrueCargoOffIt`

## How it showed

One stolen key labelled junk, and a relay loaded it on an honest boat's drive. The source then found its payment "already on the drive", and the boat delivered only the junk.

## What caused it

A load left out every record for which the drive had a parcel with a good label, and a label needs only one key.

## How it was fixed

A relay's files have `via` in their names, and a source counts only the files that it wrote itself. Whoever can rename a file can as well delete it.

A second review found that the junk still kept a relay's true parcel off the drive, and a boat may never call at the source. A relay now passes over only
what the source itself wrote, and frames that are on the drive byte for byte.

## What it cost

A source loads its records once more on a drive that has them from a relay. A relay reads its held parcels from its node at every load, and may add a second parcel of the same records.
