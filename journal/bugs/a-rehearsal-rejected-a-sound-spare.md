# A rehearsal rejected a sound spare

- Kind: wrong answer
- State: fixed
- Test: `cli.TestScripts/swap_only_in_backup`

## How it showed

A tester, which was a model, found it. `recover --rehearse --home` said that a good copy of a spare's home lacked its keys.

## What caused it

It looked for the machine only among the nodes.

## How it was fixed

It looks among the spares too.

## What it cost

Nothing.
