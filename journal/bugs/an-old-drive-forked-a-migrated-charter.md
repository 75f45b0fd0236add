# An old drive raised `charter_forked` after a migration

- Kind: wrong answer
- State: fixed
- Test: `migrate.TestAnAmendmentFromBeforeTheMigrationIsNoRival`

## How it showed

A model acting as a tester unloaded a drive that had been at sea during the migration.

## What caused it

The new charter keeps the network's id and trustees, and counts from 0. So an old amendment was a signed rival.

## How it was fixed

The new charter lists the charters that were amended before, and an amendment of one counts as applied. Without a list only the first can be told from a rival, by what it amends. A network that an earlier release migrated has no list, and must unload no drive from before.

## What it cost

A field of the charter, `former`, at level 3.
