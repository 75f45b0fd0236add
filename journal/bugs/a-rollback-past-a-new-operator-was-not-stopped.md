# A rollback to before the follower's operator was not stopped

- Kind: lost data
- State: fixed
- Test: `node.TestAFollowerThatARollbackMadeAStrangerStillShowsIt`, `node.TestARollbackToBeforeTheFollowersOperatorWasAppointedStopsCertifying`

## How it showed

A model acting as a tester found it on real nodes. Five machines went back to before the appointment of the operator who had allowed the follower. It ran throughout, and 100.00 was credited in two regions.

## What caused it

By the old charter its grant had no serving signer, so the nodes would not hear its report.

## How it was fixed

The sealed grant names the entry at which it was sealed. A node that opens one, and lacks that entry, records the contradiction itself.

## What it cost

A follower that has since been replaced can still report that rollback, once.
