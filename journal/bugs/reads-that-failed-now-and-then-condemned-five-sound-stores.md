# Reads that failed now and then condemned five sound stores

- Kind: crash or hang
- State: fixed
- Test: `node.TestFiveStoresAreKeptIfReadsFailNowAndThenWhileTheyRestart`

## How it showed

A tester of the day's fixes found it. All five nodes stopped at failed reads, and while they restarted one read in a hundred still failed. Each set its store aside, and the region waited for ever, though no byte was damaged.

## What caused it

[A store was given up if it failed twice on a disk that passed a probe](a-brief-read-error-condemned-five-sound-stores.md). Reading it through takes far more reads than the probe, and any one that failed counted, wherever it was.

## How it was fixed

A start remembers where the store's reads have failed, and reads those very places again, from the device. Failed reads condemn a store only if, in both tries, one place fails eight more times in a row.
Otherwise the node exits, says so, and leaves the store as it is.

## What it cost

A node whose reads keep failing now and then may keep exiting until its disk is mended or replaced. A real bad sector is read sixteen more times before its store is set aside.
