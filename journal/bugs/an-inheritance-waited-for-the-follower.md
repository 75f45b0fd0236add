# An inheritance could not begin while the follower was away

- Kind: crash or hang
- State: fixed
- Test: `cli.TestScripts/desk_without_follower`, `web.TestAnInheritanceBeginsThoughTheFollowerLacksItsFreeze`

## How it showed

A model acting as a tester ran `account hand-over --heir` with no follower running. It froze the account, exited 5, and recorded no signature.

## What caused it

The first registrar's step took `not_copied` for a freeze that had failed.

## How it was fixed

The command and the console go on once the freeze is in force, and say that the follower lacks it.

## What it cost

Nothing. The second registrar's step still thaws the account only once the follower has the recovery.
