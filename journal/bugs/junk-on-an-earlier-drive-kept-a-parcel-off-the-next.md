# Junk on an earlier drive kept a true parcel off the next

- Kind: wrong answer
- State: fixed
- Test: `drive.TestJunkOnAnEarlierDriveDoesNotKeepARelaysTrueCargoOffTheNext`

## How it showed

A relay's office loaded a parcel that a stolen key had labelled as some true records. When the true parcel came, `courier load --new` left it out "as being on an earlier drive".

## What caused it

The office's logbook listed records, and took a relayed parcel's label for the truth.

## How it was fixed

The logbook lists a relayed parcel by the hash of its bytes, and `--new` leaves out only those very bytes.

## What it cost

The logbook's format changed. An old one is ignored, so the first `--new` loads all that is unsettled. The node now sends the office every relayed parcel, for it to pass over those that have sailed.
