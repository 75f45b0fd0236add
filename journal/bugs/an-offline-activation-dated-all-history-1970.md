# A restore that activated level 2 dated all history 1970

- Kind: wrong answer
- State: fixed
- Test: `store.TestAnActivationWithNoTimeMovesNoLineOutOfItsPeriod`

## How it showed

It was found by reading, an hour after set-backs were first stored, and was in no release.
A region whose time had once gone back is restored from a backup of level 1, after the switch. Its statements and reports then put every older line before any period.

## What caused it

The activation notes that nothing before it is later than its own time. A restore activates offline, and gives the time as zero.

## How it was fixed

Zero is no time. The note waits for the first entry that has one, which the leader proposes.

## What it cost

Such a region reads its history once, and logs two entries.
