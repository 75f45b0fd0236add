# Backups that add only what is new

**The problem.** At 130 million payments a backup was one file of 20 GiB, took 218 s, and was in the clear. Each of five nodes had to
read all of it before a lost region could answer anyone. Since history went into [volumes](../docs/design.md#storage), nearly all of
those bytes are files that never change and are named by their hashes.

## What was chosen

The operator sends the hashes that the directory holds, and the node answers with its rows and the other files. Each file is checked
as it is encrypted, synced, and then named. The state is named last. There is no index to keep true: the directory's listing is the index.
A restore joins the files into the same snapshot as before, so lineages, fences and the founding charter are checked by the same code.

| Question | Chosen | Passed over |
|---|---|---|
| Who finds what is new | The directory, by the hashes that the ledger already has | restic or borg over the old stream. They would store little, but the node would still read and send everything each night |
| The cipher | `filippo.io/age`. It streams, authenticates each 64 KiB, has post-quantum keys for files that are kept for decades, and its own tool opens our files | Framing of our own round an AEAD |
| The key | One for the region's backups, needed both to make and to read them | Only the public half on the nightly machine. But that machine has an operator's key, which reads everything anyway, and it must read the last state to refuse another lineage. Officers' own keys were ruled out because they are replaced, and volumes are kept for ever |
| History after a restore | An operator sends it to running nodes, which check each volume against their own label and seal | Copying files into a node's directory. A volume of the lost lineage can have the right number and sound pages, and be the wrong history |
| A damaged newest state | An error that names it | Falling back on the night before, which forgets a day's payments without anyone choosing to |

`--history-later` is refused for a lone node, which would otherwise vote without knowing that three others hold what it lacks.

## Measured

Five processes on one crowded machine, with 20,000 accounts and volumes of 16 MiB, filled by `drill populate --payments 1500000`. One run,
with warm caches, so the bytes mean more than the seconds. Nothing larger was tried.

| | Bytes | Seconds |
|---|---|---|
| The first `backup make` | 243 MiB | 1.6 |
| The next, 40,000 payments later | 41 MiB of 250, nearly all of it the state | 0.3 |
| `backup restore --whole-region`, for one node | 250 MiB | 2.2 |
| The same with `--history-later` | 50 MiB | 1.5 |
| `backup refill`, until all five had all eleven volumes | | 2.6 |

Writing the test with real processes showed that a member's read of a missing volume did not say which, as the documents had claimed. It does now.

## What it does not do

- The rows and the open volume, up to 128 MiB, are written whole each night. So are the newest million or so ids, some 20 MiB. The rest grows with members, and by a row for each slice.
- An id file is new when a merge has made it, though most of its ids are old.
- Old files are not read back by `backup make`. That is `backup verify`, which now also refuses a broken seal, as a restore did already.
- A salvage is still one plain file. It is made on a node, which has no backup key, from a disk that is not encrypted either.
- The directory is not in the simulation or the storm. Its own test cuts the power before each step of a backup.
- A file is the unit of resuming, so a link must last for one volume.
