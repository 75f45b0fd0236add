# A theft from a purse is not repaid if a restore lost its evidence

- Kind: lost data
- State: fixed
- Test: `audit.TestAThiefTakesNothingFromAPurseThoughARestoreLosesTheEvidence`

## How it showed

A thief with a region's keys spent 20 of a purse. In one story a restore made its home forget the account. In the other the purse's region was restored, and charged the purse
for the forgotten payment before the theft was known. `corrections` listed neither.

## What caused it

A theft is known by a signer that home never had. The first restore loses home's list of keys, and the second loses the signer.

## What was tried

Where the cure comes before the corrections, the second charge is now left to the trustees. Nothing was built for the rest.

## Why no fix seemed possible

In the first story, let Eve add a device at home and spend with it. In the second, let Ada make the payment herself. An export does not name its signer, so after the restore the books
of every region are the same as with the thief, but for records that the lost history could have signed too. The purse must be repaid in one case and not in the other. Only its owner can say which.

## How it was fixed

The argument assumed that a region's checkpoint keys can give a purse a key. [From level 2 they cannot](../purse-anchors.md), so there is no theft to repay.

## What it cost

Each load carries the proof of its keys.
