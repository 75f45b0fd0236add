# What "copied" means

## The problem

The follower claimed an entry once it had synced it. Five scripts on real nodes showed a claim that no restore could honour, because some other file of the chain was rotten, cut, swapped or on another drive.

## What was chosen

A claim now stands for the whole chain: state, id files, volumes, each segment after the base, and a note of the end. The other options were weighed and not built, so they have no figures.

| Choice | Why | Instead of |
|---|---|---|
| The end is noted in one sector, written in place | One more sync. A torn or missing note is reported, never guessed at | A trailer in the segment, which goes with it. A new file and a rename, which takes several syncs and breaks `cp` of a running copy |
| Sizes and dates before each claim | They show a deletion, a cut or a swap at once | Inode numbers, which FAT does not keep |
| Content is read 64 KiB at each poll, past the page cache | The follower stays free of goroutines and clocks, so the simulation runs it | Reading everything before each claim, which years of volumes rule out |
| Any fault leads to the same reading as a start | One judge of damage, so a file that was only touched costs no base | A response for each kind of file |
| A damaged copy keeps its noted head | The new base must pass through it, so a rollback is still found | Falling back to the last sound run |
| Two bases follow damage | `backup verify` also reads the older | Deleting the damaged one |

## What is left

Rot is unknown until it is read. A round of the state and the log takes five seconds for a small copy. By the sums, 200 MiB take a minute in a busy region and half an hour in an idle one. Volumes have a round of their own at that pace.
