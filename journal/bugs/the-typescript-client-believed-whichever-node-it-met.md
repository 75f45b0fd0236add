# The TypeScript client believed whichever node it met

- Kind: wrong answer
- State: fixed
- Test: `typescript.TestTypeScript`

## How it showed

Its README admitted that it believed old machines unless it was given `generation`. A model found by reading that a node could also change the address in the shop's requests.

## What caused it

It asked one node until that failed, and took the account's address from that node's summary.

## How it was fixed

`open` asks every node for its generation, and believes none below the highest that two give. With one node's word, a stolen one could shut the rest out. The address is the one that the shop gave.

## What it cost

`open` waits a fifteenth of its patience for a silent node. A shop that reaches only old machines must still be given `generation`, as the Go client must be given the charter.
