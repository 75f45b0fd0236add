# A patch deleted a volume that was arriving

- Kind: crash or hang
- State: fixed
- Test: `store.TestAPatchSparesAVolumeThatIsArriving`

## How it showed

A store was [patched](a-bad-block-waits-for-a-whole-sound-store.md) while it received a volume, as from `backup refill`. The volume was refused with "file does not exist".

## What caused it

Both wrote in the directory `incoming`, and the patch removed all of it when it had done.

## How it was fixed

A patch has a directory of its own within that one.

## What it cost

Nothing.
