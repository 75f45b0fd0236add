# A follower's bare state passes as a nightly backup

- Kind: lost data
- State: open
- Test: `node.TestAFollowersBareStateDoesNotPassAsANightlyBackup`

## How it showed

It is what is left of [a bug that a model acting as a tester found](a-half-copied-follower-passed-as-a-nightly.md). A history that is taken out of its follower's directory, and loses its log, its summary, `reached.json` and `checksums.json`, verifies and restores as of its base.

## What caused it

A follower's state has the form of a nightly one, and the first nightly backups had no summary.

## What was tried

Every other file that only a follower writes now counts as a sign. Refusing each state that has no summary would refuse sound nightly backups. A mark inside the state would end it, but is a change of format, and was not tried.

## Known issue

Copy the follower's whole directory.
