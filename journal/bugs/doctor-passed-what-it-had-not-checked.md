# `doctor` passed what it had not checked

- Kind: wrong answer
- State: fixed
- Test: `doctor.TestANodeOnLoopbackPassesOnlyIfItsWholeRegionIsThere`, `doctor.TestADataDiskThatIsNotMountedIsFound`, `doctor.TestNothingIsSaidToBeWellOfADiskThatIsNotThere`

## How it showed

A model acting as a tester gave a node's own name as 127.0.1.1 in its hosts file, as Debian's installer does. No peer could reach it, and `doctor` called its ports well. With the data's disk not mounted, it judged the disk beneath.

## What caused it

It never asked where the listening address led, and took the nearest directory that existed for the data's.

## How it was fixed

Loopback is a fault unless the whole region is there. It is a warning if `listen` asks for it, or the node has not joined.
The disk is a fault, and is checked no further, if `/etc/fstab` has one for it that is not mounted, if it is under `/mnt` or `/media` with none, or if it is behind a broken link.
Two more of the kind were found by reading: a secret that could not be examined, and a name that the hosts file answered in place of the DNS. Each is now reported.

## What it cost

A disk that only a mount unit names, outside `/mnt` and `/media`, is still not missed.
