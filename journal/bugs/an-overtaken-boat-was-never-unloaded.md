# An overtaken boat was never unloaded while a volume could not be read

- Kind: crash or hang
- State: fixed
- Test: `node.TestAnOvertakenSliceIsADuplicateThoughNoNodeCanReadTheOneThatOvertookIt`

## How it showed

Testers, which were models, let a fast boat overtake a slow one, and then took away the archive with that cargo, or lost its volume for good. Every unload of the slow boat exited 5, and its new payments stayed on the drive.

## What caused it

A slice that ends inside a longer one is compared with that, to look for a fork. The failure to read it was taken for a fault of the node, which ends an unload.

## How it was fixed

Every slice and notice passes one place, which asks whether any node in reach can read the volume. If none can, a slice with nothing new is a duplicate. Anything else waits as early, with its source's exports behind it if it is control, and the rest of the drive goes on.

## What it cost

A fork inside such a duplicate is not seen until its stream brings something new. Nothing is credited from it.
A cancel of an export that was decided in an archived volume still holds up that source's exports until the archive is back.
