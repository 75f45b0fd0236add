# A kill and then a pulled stick lose both versions of a file

- Kind: lost data
- State: open
- Test: `durable.TestAReplacedFileIsOldOrNewAfterAKillAndThenAPull`

## How it showed

A review reasoned it out, and the model of Linux's FAT driver shows it. A command is killed after it has renamed a new file over an old one, and
before it has synced the file under that name. The stick is then pulled, and the name leads to freed clusters. No real stick has been tried.

## What caused it

Until that sync the directory entry describes the old file, which is held open so that its clusters are not freed. A kill closes it.

## What was tried

Nothing yet. FAT has no hard links, so only a second name could keep the old file through a kill. There would then be a moment with no file under
the first, and every reader would have to know of the second.

## Known issue

If a command is killed while it replaces a file on a FAT stick, and the stick is then pulled without being ejected, both the old file and the new
can be lost. Eject a stick before pulling it.
