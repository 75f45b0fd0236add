# A deep audit gave up at one bad node, and did not say why

- Kind: crash or hang
- State: fixed
- Test: `cli.TestADeepAuditAsksAgainIfANodeBreaksOffAndSaysWhenItCheckedNothing`

## How it showed

A tester damaged id files on two nodes. `audit --deep` exited 1 with "unexpected EOF", and a hint about a stopped node and disk space. Three nodes were sound.

## What caused it

A node may find rot only while it sends its history, and can then only break off. The command asked once.

## How it was fixed

It begins again, up to three times in all. A node that knows of damage says busy, so another is asked. If all three break off, it says that the books were not checked, and that a damaged file may be why.

## What it cost

A bad link may carry the history three times before the command fails.
