# Rot is called copied until it is read

- Kind: lost data
- State: limit
- Test: `backup.TestAFollowerClaimsNothingOnceAVolumeHasRotted`

## How it showed

A model acting as a tester changed a byte of a follower's file, and left its date. The follower said "copied" until it next read that file.

## What caused it

It looks at sizes and dates at each poll, but reads only 64 KiB of its volumes. Years of them take days.

## What was tried

Reading in turn is what was built. Nothing more was tried.

## Why no fix is possible

Only a read shows rot, and a byte may rot just after it was read. Faster reading shortens the time, and cannot end it. Reading everything before each claim would hold each export for hours.

## Known issue

If it changes no file's date, the follower finds it only when it next reads that file, which takes days for years of volumes. Keep the nightly backup too.
A fire in that time finds the volume damaged, and `backup refill` can send it from the nightly backup.
