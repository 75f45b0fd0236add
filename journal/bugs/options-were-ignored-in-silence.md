# Options were ignored in silence

- Kind: wrong answer
- State: fixed
- Test: `ignored_options.txtar`

## How it showed

A model acting as a tester had `key new --passphrase-file` save a key in the clear under `ISLANDLINE_NO_PASSPHRASE`. `account freeze --region`, `pay --era`, `account budget -o --not-after` and two flags of `statement` did nothing.

## What caused it

Every command accepts the global options, and nothing knew which it had read.

## How it was fixed

The code that acts on `--as`, `--region`, `--account`, `--era` or `--passphrase-file` marks it. A command that sends an order refuses one that was typed and is unmarked, and any other reports it.
A table of each command's options was weighed, and would go stale. A command's own flags are still checked one by one.

## What it cost

A script that gives such a command a needless option exits 2. The environment is exempt.
