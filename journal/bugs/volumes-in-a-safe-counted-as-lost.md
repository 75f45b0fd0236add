# Volumes counted as lost while sound copies were in a safe

- Kind: wrong answer
- State: fixed
- Test: `archive.TestAVolumeIsNotLostWhileACopyMayBeSound`, `archive.TestAVolumeWhoseOnlyCopyIsInASafeRaisesAnAlarmAndIsNoLoss`

## How it showed

A tester, which was a model, suspected it from the code, and a package test showed it. With two drives in a safe and the third replaced, every node lacked the archived volumes. Confirmations and imports may go without a volume that all lack.
It was the same if the third had rotted, or if no copy could be opened for want of permission.

## What caused it

A volume was given up unless it could still have *three* copies out of reach, though one is enough. Any error in reading a copy was taken for damage.

## How it was fixed

A volume is lost only once every directory has answered, with no file or with one that was read and is wrong. Otherwise it waits for the archive, under `archive_failed`. A drive that comes or goes has everything tried again at once.
An older test demanded that such volumes be lacked. It now demands that they are not, and still demands the alarm.

## What it cost

While a dead drive has no prepared successor, `backup refill` sends no archived volume. It says to prepare one.
