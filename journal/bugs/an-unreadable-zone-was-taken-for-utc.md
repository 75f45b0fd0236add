# A zone that could not be read was taken for UTC

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts`

## How it showed

A tester, which was a model, made a report with `TZ=EAT-3`. Its days ran by UTC, and nothing said so. A mistyped name did the same, and so did `statement`.

## What caused it

Go takes UTC if `TZ` names no file of the zone database.

## How it was fixed

One check, before any command runs, refuses one that goes by this machine's days: a report with no `--zone`, a statement, or any that is given a bare date. `reports.txtar` shows each.

## What it cost

On such a machine those commands exit 2 until `TZ` has a name. Others still print times in UTC.
