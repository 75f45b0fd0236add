# Nodes that were out of step sealed nothing in a flood

- Kind: crash or hang
- State: fixed
- Test: `store.TestNodesThatStartedAtDifferentTimesHashTheSameVolumeEachMinuteOfAFlood`

## How it showed

By reading, and then with five stores on a pretended clock. A volume closed every 4 to 6 s for ten minutes, and a hash took 2 s.
Stores that began together had three hashes of 14 to 16 volumes. Stores that began 12 s apart, as after a rolling restart, had three of none, in three runs of three.
No money was wrong, and the flood's last volume would have been sealed. Until then, no seal could have found bad memory or let a volume be archived.

## What caused it

A large state is hashed about once a minute, and each node counted that minute from its own last hashing. Nothing brought them into step, and a seal needs three to hash the same volume.

## How it was fixed

The minutes are now those of the region's time, taken from the volume's last event. The wall clock would not do, since nodes' clocks may differ by more than a volume lasts.

## What it cost

Nothing. A node hashes as often as before, and no format changed.
