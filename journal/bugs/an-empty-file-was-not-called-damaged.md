# An empty file held payments back, and nothing called it damaged

- Kind: wrong answer
- State: fixed
- Test: `api.TestAnEmptyFileThatHoldsExportsBackIsCalledDamaged`

## How it showed

A tester of boats and relays found it on real processes. With a file of control cut to nothing, every unload held the exports back and named no damage, and `inspect` said "Nothing is damaged".

## What caused it

Only the code that holds exports back knew that an empty file is damaged. An unload at a relay counted no damage among the cargo that it was to pass on.

## How it was fixed

Reading an empty file counts one piece of damage, for every command. An unload at a relay counts the damage that holds exports back.

## What it cost

`inspect` and `unload` now exit 1 for an empty file, such as a load that was killed may leave. No format changed.
