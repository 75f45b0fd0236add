# After a kill and then a pulled stick, a file had to be put back by hand

- Kind: crash or hang
- State: fixed
- Test: `durable.TestAReplacedFileIsOldOrNewAfterAKillAndThenAPull`, `durable.TestARecoveryCopyNeverStandsInForAFileThatWasPutThereSince`, `durable.TestAFileThatARepairEmptiedIsNotMadeAfresh`, `durable.TestAnOlderRecoveryCopyNeverStandsInForALaterWrite`

## How it showed

In the model of Linux's FAT driver, a command is killed between renaming a file over another and syncing it, and the stick is then pulled. The name
leads to freed clusters. The new content was whole in a recovery copy beside it, but no command read that.

## What caused it

One system call frees the old clusters, or leaves that to the process's death, and only a second points the entry at the new ones. No order of a writer's
steps avoids that: writing in place can be cut halfway, and moving the old file aside leaves no file under the name.

## How it was fixed

Commands read such files through `durable.ReadFile`. The copy's name now gives the size, the time and the checksum of the file that it was to replace. It is read
instead only if the directory entry is still that file's and the content is not, or if a repair of the stick has emptied the file. So a sound file, a later write and
a file put there by hand are all read as they are, and a deleted file stays deleted. Copies are numbered, and the newest is read first and removed last.

A courier's notices and a backup's files are renamed without a recovery copy, since their region still has them. No real stick has been tried.

## What it cost

A read lists the file's directory. A file that was deleted cannot be created again while its recovery copy is there, and the error says so.
