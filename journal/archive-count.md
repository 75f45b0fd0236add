# One count of a volume's copies

## The problem

Testers, which were models, showed five bugs of [the archive](archive.md) with one cause. An empty note said that a volume had once had three copies, and `status`, `recover` and the peers took it for three copies now.
Three drives changed by the manual left 11 of 19 volumes nowhere. Nothing below was built but the choice, so the other options have estimates and no measurements.

## What counts

A copy counts for a node if that node has read it back on that drive, the drive is in reach, and it has not since been seen without the file. The note lists those drives.

| How to know that it is the same copy | Why not, or why |
|---|---|
| By its name | A drive that was filled by hand would count unread, though its files were cut short or belonged to root |
| Read all again at each start | 88 GiB a year, three times over, before a restarted node is healthy |
| Each file's size and times | Nodes that share a drive rename equal files over each other's, so the alarm would come and go in plain use |
| A marker on the drive | `cp -a` copies it, and a drive may be read-only |
| **The directory's birth time, or else its inode** | Chosen. One call at each look. If it changes for no reason, the drive is only read again |

A drive that is cloned block by block passes for its original, and rot is still found only by a read or the monthly check.

## What is healthy

| Rule | Why not, or why |
|---|---|
| Three copies in reach of every node | A drive in a safe, or one node without its mounts, would stop `status --wait` in every procedure |
| Three in reach of some node | With drives of their own, the last node that has them passes, and is then taken out |
| Pass on no peer's word | A home's backup brings back the node's own notes, with the same result. And with the archive in a safe, five new nodes would call it lost |
| **No node is short, and not just one or two can read a volume** | Chosen. A node is short if it could make or read a copy now, or could not have three with those out of reach that [may have it](bugs/full-drives-in-a-safe-hid-the-loss-of-newer-ones.md) |

## Lost is not the same as uncounted

Rules may go without a lost volume: a confirmation leaves a gap, and a waiting import goes back. So a count of zero is not enough for that. Every directory must have answered, and [every node](bugs/a-slow-node-had-its-volume-called-lost.md).
