# After a kill and then a pulled stick, a file must be put back by hand

- Kind: crash or hang
- State: open
- Test: `durable.TestAReplacedFileIsOldOrNewAfterAKillAndThenAPull`

## How it showed

In the model of Linux's FAT driver, a command is killed between renaming a file over another and syncing it, and the stick is then pulled. The name
leads to freed clusters. The new content is whole in a recovery copy beside it, but no command reads that. A courier's notices and a backup's files are
renamed without a recovery copy, since their region still has them.

## What caused it

One system call frees the old clusters, or leaves that to the process's death, and only a second points the entry at the new ones.

## What was tried

The recovery copy, which saves the content. Each way for a writer alone to save the name too was reasoned through, and fails:

- Writing in place can be cut halfway.
- Removing the old file first, or moving it aside, leaves no file under the name after a mere kill or a mere pull, which are safe now.
- Exchanging the two names frees nothing, but the entries are then synced one at a time. A pull between leaves two that share clusters, and deleting
  either destroys the other.
- A second process that holds the old file open can be killed with the first.

What is left is for every reader to look for a recovery copy, and to tell a damaged file from a sound one. That was not tried.

## Known issue

If a command is killed while it replaces a file on a FAT stick, and the stick is then pulled without being ejected, that file can be unreadable. Its
content is beside it, in a file with `.recovery-copy-` in its name: copy that off the stick, repair the stick, and put it in the file's place.
