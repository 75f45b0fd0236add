# Disks that fail, fill or rot

> **Since this was written:** most rot is now [mended in place](repair.md), and no leader sends a snapshot.

The first design had one answer to any trouble with a disk: the node stops, and the other four carry it. A review found
three ways in which that is wrong. Some trouble gives no error. Some comes to all five at once. And for some, stopping is the harm.

> **Since this was written:** a node that sets its store aside [keeps its log and its vote](bugs/three-rotten-stores-ended-a-region.md), and the scrub
> [reads the device](bugs/the-scrub-read-the-page-cache.md).

## Writes that succeed and are gone

**A failed sync.** Linux reports it once, and marks the pages clean. The restarted node read its last record from the cache,
synced the file, got no error, and acknowledged an entry that its disk had never held.

We could have read the log with `O_DIRECT`, or dropped the cache with `fadvise`. Not every file system has the first, and the second is
only advice. Only one write is ever unsynced, so opening now writes that one record again and syncs it. That replaced a sync of
every segment. We expected the store to need the same, and it did not: Pebble writes a new manifest at each opening. A test now says so.

**Deleted files.** An open file that has been deleted takes writes and syncs as before. The node's files now go through `watchfs`,
which remembers which file each name led to. The log and the marks are checked before each write, by one `stat` each, and all files once a second.
Checking only once a second would leave a second of payments in no file. `inotify` would come too late as well, and is Linux's alone.
A file that is overwritten in place, and not shortened, is not noticed: that is rot or an old disk, and is met as those are.

**Why the checks missed both.** Their disks were more honest than Linux. A sync that failed was always followed by a power cut, or
by a later sync that wrote everything. And every fault on files began by stopping the node. `disktest.Cache` now plays the kernel, in the
tests of the log and the store and in the simulation, where a node must start on nothing that its disk does not hold.

## Five disks that fill as one

All five hold the same history, so they fill in the same minute, and a majority is no help. `status` said "healthy" with 51 MiB
free. Then all five died, and could not start, because opening the store writes files. One that was refused new files spun for
ever inside Pebble's opening, deaf to SIGTERM. Writing the test for that found a second fault: a failed sync of the store's directory was a panic.

Each node now has a floor, and puts its disk's level in the envelope of every message. A region has the room of its best quorum, by the
same rule that counts votes. The [manual](../docs/operate.md#full-disks) lists what stops at each level. What we chose between:

- **Where to decide.** In the ledger, "full" would be one fact for all, but it would take a write to say so and another to take it back.
  At admission it is only ever "busy", which promises nothing, so nodes may disagree for a moment. A payment pays one atomic load for it.
- **A full node among roomy ones.** If it stopped at the floor, it could not help a full region to revoke a key. If it never stopped, it would
  die at zero and be unable to start. So it follows down to a quarter of the floor, and then declines entries for as long as the others
  are a quorum without it. It stays up, votes, and says what it waits for.
- **A ballast file**, to delete in need, would also survive another program taking the last byte. But then there is always something
  else to delete, and the node says so clearly and starts when it is gone. We left it out.
- **Trimming the log** would free 256 MiB, and make a lagging node need a snapshot just when there is no room for one. We keep the log.
- **The forecast** goes by the store's own growth, since free room jumps with other programs' files. It lived in memory, so a restart
  silenced it; it is now one reading a day in a file. It does not see another program filling the disk. The fixed levels, and Prometheus, do.

The floor of 2 GiB is a sum of Pebble's limits, not a measurement. In one run on five real disks of 700 MiB, whose floor
is 175, eight streams of payrolls were answered `disk_full` after six seconds. No node died, and each had 135 MiB left once it had flushed.

**Why the checks missed it.** The storm filled one disk at a time, by a limit on one process, killed that node a few seconds later, and
started it with the limit gone. Nothing ever started on a full disk, and nothing filled more than one.

## A cure for rot that spread it

This was a suspicion, and it was true. Nothing read old tables but a snapshot. A leader that met a bad block in sending one stopped, and set its
store and log aside. Now two nodes needed a snapshot, from a next leader whose old tables nobody had read either. Three bad blocks in
different places would have ended the region. `rot-stops-the-sender.patch` puts that back.

A read or a compaction that meets rot now fails alone, and the store counts as damaged. Its node goes on voting, and hands over the lead.
It gives the store up only when the other four are ready and one has been scrubbed since, so the copy that it will fetch is known to be
whole. A daily scrub checks every block of every table. It reads the files itself: through Pebble it would see the block cache, as
our first test did, which flipped a bit in a page that the restart had just cached, and made a perfect backup.

**What is left.** A node that needs the bad block in order to start, or to apply an entry, still sets its store aside at once. Nothing is
deleted, but three such nodes at once stop the region, until an operator [gives them their logs back](second-reading.md#three-rotten-stores). If all five are damaged, the region runs on and no node can be
refilled, since nothing yet joins the sound parts of several stores. The scrub reads through the kernel's cache, so it finds rot under a cached
page only once that page has gone.

**Why the checks missed it.** Every test damaged one node, while it was down, and mostly where the opening would find it.
