# `status` took swapped-out nodes for the region

- Kind: wrong answer
- State: fixed
- Test: `swap_crossed.txtar`

## How it showed

A model acting as a tester swapped two nodes, lost two more, and had trustees who knew nothing withdraw an idle spare. Members paid throughout. But after `charter --update`, `status` raised `region_down`, and told the operator to update her charter.

## What caused it

It asked only the nodes that the office's charter names. That lacks the swaps if it is old, or if an amendment has crossed them and too few nodes are left to sign them again.

## How it was fixed

If a ready node counts one of the charter's spares among its peers, `status` asks that spare in place of the node that is out. `amend` also refuses to cross a swap that its charter knows of.

## What it cost

Such an office asks twice.
