# `recover` said that it was done while a visitor had her money twice

- Kind: wrong answer
- State: fixed
- Test: `recover_debts.txtar`, `losses.TestSearchAfterALoadSpentTwice`

## How it showed

A model acting as a tester found it. A purse went home, a restore forgot that, and she spent it again. `recover` exited 0 before her own region had collected the 50.00.

## What caused it

It asked only whether its own region had anything left to draft.

## How it was fixed

It ends only once no visitor's purse owes anything, and names each with the region whose round is due. The loss search demands that home never has a debt to collect from a purse whose region would call its recovery over.

A first version waited only for debts that home could collect. That clause refuted it twice: home also collects out of loads that a restart stranded, and out of loads that were refused since.

## What it cost

A debt that home cannot collect keeps `recover` at exit 6 until the purse's next load, or until the treasurer forgives it. Members pay meanwhile.
