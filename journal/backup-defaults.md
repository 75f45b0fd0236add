# Safe defaults for backups

## The problem

At e1dfa224 a region that had never been backed up was "healthy". A backup to an unmounted drive exited 0, so a timer would have hidden it. The office that made backups held the key that read them.

## What was chosen

- No backup in 26 hours is an alarm. That gives a nightly timer two hours' delay.
- A backup or a key on the machine's own disk is refused. A bare mount point cannot be told from any other directory there, so `--allow-own-disk` is off.
- Backups are encrypted to public halves, and the key leaves the office.
