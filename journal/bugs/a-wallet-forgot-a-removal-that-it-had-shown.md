# A wallet forgot a removal that it had shown

- Kind: lost data
- State: fixed
- Test: `web.TestARemovalAndAFreezeAreRememberedFromTheirLinesAlone`

## How it showed

A wallet's history said "Device removed", and the region then fell silent. The wallet had kept no note of it, so it could not have removed the key again after a restore.

## What caused it

It noted removals and freezes only when it read the account afresh. That follows the line within moments, but a follower's copy lacks just such last moments.

## How it was fixed

It notes them from the lines too. Which keys have merely gone is still judged between two readings, since a line does not list the keys.

## What it cost

One write to the device for each such line.
