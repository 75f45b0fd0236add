# The wallet threw an error while a purse was replaced

- Kind: crash or hang
- State: fixed
- Test: `web.TestAPurseFromBeforeTheSwitchIsSpentUntilALoadReplacesIt`

## How it showed

On a starved machine the home screen failed to draw, twice, as a new purse took an old one's place. It drew again a moment later.

## What caused it

The wallet had found the new purse and not yet read it, but still called its contact live.

## How it was fixed

It goes back to looking whenever the address changes. The test now slows those reads, and fails without the fix.

## What it cost

Nothing.
