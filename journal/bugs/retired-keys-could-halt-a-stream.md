# Retired keys could halt a stream for ever after

- Kind: security
- State: fixed
- Test: `ledger.TestRetiredKeysHaltNothing`

## How it showed

Years after a rotation, whoever found the old keys could sign another root for an old size, and the destination halted the stream. Before the new keys' first statement, a false statement did the same.

## What caused it

A contradiction was taken as a fork whichever keys had signed it.

## How it was fixed

A slice under retired keys that contradicts what is held is skipped, and a statement by them is ignored.
They can still forge an index of their own time that has yet to arrive: a true certificate of that index, which must settle however late, looks no different.

## What it cost

A true fork that only old cargo would show is found later, when the keys in force next speak.
