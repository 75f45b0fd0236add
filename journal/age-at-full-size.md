# Old age at full size

The question, written before the run. Five ledgers of 100 million payments and a backup take 100 GB, and five capped disks, which no one machine of ours has.
How long does a blackout cost there, at 100 MiB/s and 4,000 operations? And with cold history and the scrub running, what is slower in a flood beside phones than in a new region on like machines?
