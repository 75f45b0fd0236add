# Two alarms stopped the restarts of an upgrade

- Kind: crash or hang
- State: fixed
- Test: `cli.TestUpgradeScripts`

## How it showed

Each restart ends with `status --wait`. In a region more than 26 hours old, that failed at the first upgraded node, with `backup_overdue`. It failed again from the activation until the switch, with `no_cap`.

## What caused it

The previous release noted no backups, and every test's region was minutes old. The cap comes with the switch, which may be months away.

## How it was fixed

At level 1, knowing of no backup is a warning. `status --wait` shows `no_cap`, and succeeds in spite of it.

## What it cost

A region that never activates and is never backed up has only a warning.
