# A restore spoiled a till's closings

- Kind: wrong answer
- State: fixed
- Test: `web.TestThePagesBelieveNothingThatARestoreForgot`

## How it showed

A model acting as a tester closed a busy till's day, and restored the region with nothing lost. The closing could no longer be downloaded. In 3 runs of 9, up to four sales were in no closing.

## What caused it

The download named the old history. The next closing began at the time of the last, which was later than the last line that it had read.

## How it was fixed

Lines that a restore keeps also keep their numbers. So a closing ends at the newest line that is within both its numbers and its time, and the next begins there. A download that no longer gives the saved totals is refused.
The test covers the download and a number that is given out again. It does not force a sale into the moment of closing.

## What it cost

One more read for a download, and for the first closing after a restore.
