# Secrets were reported as made, and were not on the disk

- Kind: lost data
- State: fixed
- Test: `home.TestTheMakingOfAKeyMayBeCutAtAnyStep`, `home.TestTheMakingOfAHomeMayBeCutAtAnyStep`, `durable.TestAFileThatIsFoundIsKeptAndMadeDurable`

## How it showed

`key new` into a new directory, or `init node` repeated after a kill, printed a public key. After a power cut the secret was gone.

## What caused it

The names of new directories were never synced, and a file that was found was taken to be on the disk.

## How it was fixed

A write syncs every directory on the way to its file, and a file that is found in place of a new one is synced too.

## What it cost

A few more syncs for each file.
