# Webhooks skipped payments after a rollback

- Kind: wrong answer
- State: fixed
- Test: `webhook.TestARollbackUnderAFeedSkipsNoLine`

## How it showed

A model acting as a tester put all five disks back by two payments, and made three new ones. Two of those never reached the shop, and the lost ones were never taken back.

## What caused it

A rollback does not rename the history, so the feed went on from its old number. The next check compared only the newest line, which by then was of the new history.

## How it was fixed

The feed only wakes the forwarder. Lines come from a page that begins with the last line sent, so each is known to follow that line in one history.

## What it cost

Two reads for each wake, or each 99 lines of a backlog.
