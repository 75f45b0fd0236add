# A follower's bare state passes as a nightly backup

- Kind: lost data
- State: fixed
- Test: `node.TestAFollowersBareStateDoesNotPassAsANightlyBackup`

## How it showed

It is what is left of [a bug that a model acting as a tester found](a-half-copied-follower-passed-as-a-nightly.md). A history that is taken out of its follower's directory, and loses its log, its summary, `reached.json` and `checksums.json`, verifies and restores as of its base.

## What caused it

A follower's state has the form of a nightly one, and the first nightly backups had no summary.

## How it was fixed

A state with no summary is now a copy that may have lost its log, and restores only with `--until-damage`. Every other file that only a follower writes had counted as a sign, and those guesses are gone.

## What it cost

A nightly backup that has lost its summary needs that flag too. Those of the first release never had one, so a state of level 1 with no log beside it still passes.
