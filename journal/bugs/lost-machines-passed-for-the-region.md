# A new node joined machines that were given up for lost, and status called them healthy

- Kind: wrong answer
- State: fixed
- Test: `cli.longoff.txtar`

## How it showed

After a restore the old machines had the addresses again. `status` said "healthy", and `init join` gave a new node their lineage.

## What caused it

Both commands believed any nodes that agreed with each other and were not fenced.

## How it was fixed

The charter names the fence of the last restore, and a fence's number comes from its lineage. `status`, `init join` and `reopen` now hold the nodes that answer to that.

## What it cost

With a charter that knows one restore and not a later one, `status` fails until `charter --update`.
