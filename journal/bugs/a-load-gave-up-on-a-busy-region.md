# A load gave up on a busy region, whatever its timeout

- Kind: load
- State: fixed
- Test: `cli.TestAHarbourWaitsForABusyRegionUntilTheTimeout`, `drive.TestALoadGivesUpOnlyWhenItsBrokenStreamsBringNothingNew`

## How it showed

With three nodes paused for 45 seconds, `courier load --timeout 3m` ended after 35 in "TLS handshake timeout".

## What caused it

Neither a load nor an unload looked at `--timeout`: each counted attempts. A load also gave up at its fifth broken stream, even if each had brought cargo.

## How it was fixed

A call that ends in busy or unknown is repeated until the timeout has passed. Only streams that bring nothing new are counted.

## What it cost

A region that turns every call away is reported after the timeout, and not within seconds.
