# A resent recall takes a later load that was forgotten too

- Kind: wrong answer
- State: open
- Test: `cli.TestAResentRecallLeavesALaterLoadThatWasForgottenToo`

## How it showed

A model found it while fixing [a resent recall](a-resent-recall-took-a-later-load.md). In a region with no follower, a member recalls her purse from the command line, and loads it again from another device. A restore forgets both, and `resend` sends the new load home.

## What caused it

A recall names no load, and the line that corrects a forgotten load does not say when that was made.

## What was tried

Counting every corrected load as a later one would [lose the recall of a forgotten load](resend-behind-the-fence-lost-a-recall.md), which is worse. A recall that names its first time needs a new format, which was not built.

## Known issue

No money is lost, and `resend` says what it has done. She loads the purse again.
